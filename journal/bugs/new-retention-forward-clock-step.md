# A forward clock step deletes the segments of earlier runs

## Found by

A model that tested the operator's tools.

## Symptom

With the clock 60 days ahead for 2 s, a retention of 30 days deleted segments that were seconds old.

## Cause

Only the segments that this process had written were protected by the monotonic clock.

## Fix

A segment must also be expired by its age when the process first saw it, plus the monotonic time since. A clock that is
ahead from the start cannot be told from a long time without power.

## Test

`RetentionTest.KeepsSegmentsOfEarlierRunDuringForwardClockStep`.

## Cost

After a true correction forwards, old segments stay until the next start.
