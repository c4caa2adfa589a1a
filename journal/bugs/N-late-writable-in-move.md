# `Writable` comes up to 2 s late in a planned move

## Found by

A model that checked recorded histories.

## Symptom

If a channel mixed lifetimes of 150 ms and 2 s, and the old gateway was killed or its client stopped, `Writable` followed `would_block` after 1.9 s.

## Cause

Only the end of the hold answered a refusal of a move. Unlike the sender's admission, it had no timeout.

## Fix

The event comes after 1 s at the latest, on the robot and on the gateway.

## Test

`MoveReaderTest.WritableFollowsWithinOneSecondOfLongHold`

## Still open

The short lifetimes are refused until the channel's latest deadline: `MoveReaderTest.LongLifetimesCauseNoLongRefusalOfTheirChannel`.
The robot cannot tell a crashed gateway from a stalled one, whose application could still read the earlier datagrams. An earlier release would reorder those, and was not tried.
