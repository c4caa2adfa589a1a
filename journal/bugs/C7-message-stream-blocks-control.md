# A stream of long messages blocked control of the same priority

## Found by

A model that tested the protocol core through the library.

## Symptom

Beside 50 kB messages with a 1 s lifetime that exceeded the link's rate, 57 to 76% of control was on time.

## Cause

Messages queued until just before their deadlines. Once the oldest had an earlier deadline than a control datagram, its channel's whole queue counted as ahead.

## Fix

Only earlier deadlines count as ahead, which raised control from 52.1 to 99.4% on 20 simulated seeds. Beside short lifetimes, a long batch's wait also counts twice,
up to 150 ms, which gave 100%.

## Test

`LifetimeMixTest.StreamOfLongMessagesLeavesRoomForControlOfItsPriority` and `SendQueueTest.OnlyEarlierDeadlinesOfAnotherChannelAreAhead`.

## Cost

56.2 instead of 56.8% of the offered messages arrive over 13 s.
