# W3: a drain loses commands that have several lifetimes

## Found by

A model that recorded histories.

## Symptom

With two lifetimes on one channel, or with loss towards the operator, a plain drain lost an operator's commands for up to 1.5 s. Release 0.3.0 lost none in the first case.

## Cause

Every command above the shortest lifetime counted as a long batch, so a stream of them made each barrier's answer stale, and stayed with the old gateway for up to 2 s.
Anything short-lived that came through the new gateway meanwhile made the robot end the old downlink: a command whose channel had already switched, or a notice of loss.

## Fix

Nothing takes the new gateway that cannot wait for the old one.

- During the change, small batches need no new barrier.
- A subchannel that has switched refuses a batch with an earlier deadline than the old gateway's long one. Small batches do not switch early if their subchannel has a shorter lifetime too.
- The wait for the barrier ends one short lifetime before that deadline.
- The new gateway's notices have the longest lifetime until the robot has closed its old connection.

In 526 simulated moves with 2 to 4 random flows of small commands, the losses fell from 975 to 0, and with 0.4% loss towards the operator from 1,325 to 0. Nothing was refused.
The search's rolling restarts now have such flows.

## Test

`PlannedMoveTest.SmallCommandsWithSeveralLifetimesOnOneChannelAllArrive`, `LossNoticeOfNewGatewayDoesNotEndOldDownlink` and `ShortCommandDoesNotFollowMessageToNewGatewayTooEarly`.

## Cost

Short-lived commands that share a subchannel with messages can be refused until the old gateway has sent its last message.
