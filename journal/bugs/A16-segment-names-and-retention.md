# A16: reused segment names, and another worker's retention

## Found by

A model that tested storage.

## Symptom

After a restore, `mv log/*.mlog archive/` overwrote an archived segment with 327 to 348 confirmed records. After a clock
correction, one worker deleted another's segment that was seconds old.

## Cause

A name had only a counter, which a restore rolls back. Each worker scanned all series, but knew only the write times of
its own.

## Fix

A name ends with the segment's random identifier, and the workers share one table of write times. Keeping the old names,
and skipping indexes when the counter file's identity changes, was rejected: an empty disk or a rolled-back file system
would still repeat names.

## Test

`LiveSegmentTest.NameIsNotReusedAfterStateDirectoryIsLost` and `ClockStepExpiresNoSegmentOfAnotherWorker`.

## Cost

A script that spells out a segment's name needs a wildcard. Old names are still read.
