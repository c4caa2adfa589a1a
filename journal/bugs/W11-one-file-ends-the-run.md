# W11: one file ends a run of `reconcile` or `events`

## Found by

A model that tested storage.

## Symptom

A segment that retention deleted during the run, one bit in a header's version, or an unreadable `lost+found` gave exit
status 2 and no result.

## Cause

Every failure to list or read was fatal, and the version was checked before the checksum.

## Fix

Such inputs are reported and skipped, and a segment that vanishes between two passes withdraws the coverage of its
connections. A header whose checksum fits a known version is corrupt, not newer. A cycle of symbolic links is followed
once. A testing model found that an unreadable log directory then gave exit status 0, so any but `lost+found` gives 1.

## Test

`DamagedInputTest`, `CoverageTest.LeavesSegmentThatIsDeletedDuringTheRunUnverified` and `tests/e2e/test_log_inputs.py`.

## Cost

None.
