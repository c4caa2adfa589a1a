# Relayed datagrams stall a planned move

## Found by

A model that checked recorded histories.

## Symptom

Each drain refused a driven robot's video and telemetry, and paused them for 150 ms, if the gateways forwarded the video to another host, or read a channel that differed from it by 16.

## Cause

The relay's copy of a receipt keeps the datagram unsettled until the operator's commit. The move took that for an application that had not read it.

## Fix

The move waits for the [release](N-second-reader-reorders-move.md), which the relay's copy does not delay. The gateway counts each channel separately.

## Test

`MoveReaderTest.RelayDoesNotHoldChannelOfRemoteReader`, `MoveReaderTest.RelayedChannelDoesNotHoldChannelWithSameBit`

## Still open

If the gateway's own reader of the video is stopped, the robot holds that channel for it, and so also for the operator: `MoveReaderTest.StoppedReaderCausesNoRefusalOfRelayedChannel`.
Releasing it would reorder the channel for that reader, and was not tried.

## A regression of the fix

With a stopped reader of a relayed channel, the gateway first announced a read time of 2 s, so the robot also refused a few datagrams with that lifetime.
`test_rolling_restart_loses_nothing_of_a_driven_robot[2000]`, whose gateway application does not read, showed it once, and in 20 of 20 parallel runs with TSan.
The announced time is now 1 s, which covers the operator's confirmation, and 2 of 20 such runs have refusals. On a saturated host, 3 of 40 had them before the fix too; that cause is unknown.
Beside a stopped reader of another channel with the same bit, a lifetime over 1 s is again accepted and can expire in the hold.
