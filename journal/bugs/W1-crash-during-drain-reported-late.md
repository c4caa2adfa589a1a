# W1: a crash during a drain is reported late

## Found by

A model that recorded histories.

## Symptom

If the robot had just sent a datagram with a lifetime of 2 s, the `Reset` of a gateway that crashed during the move came at that deadline.

## Cause

The uplink's hold ended with the old connection. The robot kept that open, because a gateway that has only stalled could otherwise deliver out of order.

## Fix

The robot closes the old connection once that is unreachable and the new gateway has answered a probe, which rules out a coverage gap. The hold continues until the deadlines.

## Test

`PlannedMoveTest.CrashDuringDrainIsReportedWithinOneSecond`, `InterruptedMoveTest.UplinkHoldOutlastsResetOfStalledGateway`

## Cost

A gateway that stalls for over about 500 ms in a move now causes an unplanned `Reset` with long lifetimes too, as it does with the default one. Its resumption or restart then no longer ends the hold early.
