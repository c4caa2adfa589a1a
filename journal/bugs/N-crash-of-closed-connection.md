# `events` listed a gateway's crash for a robot that had left

## Found by

A model that tested the fixes of the operator's tools.

## Symptom

A robot closed while its gateway's disk was full. After the recovery and a crash, `events --robot` listed that crash with the closed connection's epoch.

## Cause

[An earlier fix](N-failed-commit-at-connection-end.md) repeated the connection's opening record without its close record, so the connection seemed open until the segment's end.

## Fix

The writer repeats the close record too, with a `closed` record that has its original time. `events` lists the reset at that time, and once even if the failed frame is readable.
For the ambiguity of send identifiers the connection still counts as open, because an operator's `sent` records are not repeated.

## Test

`TimelineTest.ListsResetOfFailedCommitAtItsTimeAndNoLaterCrash`

## Cost

One more subject of `commands` in log version 3. `events --until` can omit such a reset if the recovery follows the time range.
