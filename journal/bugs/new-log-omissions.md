# The log and its tools omit gaps and crashes, or contradict themselves falsely

## Found by

A model that tested the operator's tools.

## Symptom

- `reconcile` omitted 69 of 70 lost datagrams whose sender's disk was full.
- `events` omitted a crash that followed a reconnection at a segment's start, or a full disk.
- An unwritable `next-segment` file made every outcome `unknown`.
- A power loss 2 s after a rotation on XFS, or a damaged copy beside an intact one, gave false contradictions.

## Cause

A gap counted only with a `sent` record. The timeline tracked one open connection, and a failed commit wrote the trailer
`finished` at once. The index file was part of the commit. A trailer was never synced. Copies were chosen without
reading them.

## Fix

A logged gap is `not_delivered` by itself. The timeline tracks all open connections, and a failed segment gets its
trailer only with its successor or at the exit. A failed index write fails no commit, since names no longer depend on
it. A rotation syncs its trailer. Of several copies, the one with the most intact bytes is read, and corrupt ones are
reported.

A model that tested this found that the open, failed segment kept its space after it was archived, so a full disk stayed
full. Its content now moves to memory, and is written back only where it leaves the log its free space.

## Test

`GapWithoutSentRecordIsListed`, `ListsCrashAfterReconnectionAtStartOfSegment`,
`FailedSegmentHasNoTrailerUntilItHasSuccessor`, `UnwritableIndexFileFailsNoCommit`, `RotationSyncsTheTrailer` and
`IntactCopyReplacesCorruptOne`.

## Cost

One more sync per rotation. Copies of a segment are read once more.
