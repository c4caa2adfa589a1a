# E7: `events` omitted crashes and resets

## Found by

A model that tested the administration.

## Symptom

A crash was never listed if its run had started on a read-only disk, if the disk was full until the next orderly stop, or if an idle gateway lost power.
`--until` omitted a reset that fell into a long disk fault.

## Cause

`last-run` was written once, without a sync, and the next start overwrote a crash that no segment had stated. The time filter assumed that an event precedes its
segment by at most a minute.

## Fix

The log's thread syncs `last-run`, and repeats a failed write while idle and before each segment. The file carries the crashes that no segment states yet, and the writer record has a
field for them. The filter takes the end of the previous segment as the bound of a segment's events, and has none without that segment.
A run that never could write anything remains unknown.

## Test

`TimelineTest.TimeRangeHasResetThatFailingDiskDelayed`, `SubsetTest.TimeRangeOnlyFilters`, `TimelineTest.ListsEachCrashThatPrecedesRunsWithFullDisk`, `TimelineTest.ListsCrashOfRunThatStartedOnFailingDisk` and `TrailerSyncTest.StartOfIdleRunIsSynced`.

## Cost

Two syncs per start. A time range also reads the first segment of each later run.
