# A crash between two segments left no trace

## Found by

A model that tested the fixes of the log.

## Symptom

A robot was killed on a full disk after its hourly rotation. `events` listed no crash, and 43 lost datagrams had no row in `reconcile`.

## Cause

A rotation wrote the old segment's trailer before the new segment existed.

## Fix

The trailer waits for the new segment, as after a failed commit. A connection that is open at a trailer, and absent from the following segments, also gets a final row.

## Test

`SegmentWriterTest.RotatedSegmentGetsNoTrailerUntilItHasSuccessor`, `OpenEndTest.FollowsCrashBetweenTwoSegmentsOnceSenderHasRestarted`

## Cost

A crash in the milliseconds between the new segment and the old one's trailer leaves two interrupted segments. A segment that was moved away still gets its trailer at once.
[A later fix](W12-crash-without-segment.md) lists each of these crashes once.
