# An expired batch gets its outcome late

## Found by

The operator search, seeds 61001814 and 61002906.

## Symptom

An `unknown` came about 5 s after the deadline instead of 4 s.

## Cause

A batch was dropped only when it was next in the send queue. Sparse batches, here lease messages that waited for the window of CCID 2, precede the others by up to 2 s.
A partly sent message stayed behind them for over 1 s after its deadline, and its 4 s began only when it was dropped.

## Fix

The index of preemption times, which already has a timer, also holds the deadline of each channel's oldest batch.

## Test

`SearchSeedTest.ExpiredMessageBehindLeaseMessagesHasItsOutcomeInTime`
