# `events` listed a crash at the start of a healthy run

## Found by

A model that tested [an earlier fix](W12-crash-without-segment.md), which had caused it.

## Symptom

A robot was killed after 2 s, and its segments were archived before its restart. `events` listed the crash at 0.01 s.

## Cause

The restart found no open segment, and recorded the time of the file `running`, which was that of the previous start.

## Fix

Each new segment clears that time, so the file stands only for a crash without an open segment. Setting it at every commit would add metadata writes to a robot's flash.

## Test

The assertion of `TimelineTest.ListsCrashWhoseSegmentWasArchivedBeforeRestart`.

## Cost

A crash whose open segment is moved before the restart is omitted again, as before the earlier fix. The same test shows that as an expected failure.
