# A slow copy of a live segment gave false contradictions

## Found by

A model that tested the operator's tools.

## Symptom

After `cp` to a slow destination, or `rsync --append`, `reconcile --snapshot` reported 186 to 4,844 `acknowledged_but_missing`.

## Cause

Commits overwrite the zeros at the end of a segment. Such a copy has those zeros, and then later frames. The hole counted as covered.

## Fix

With `--snapshot`, a corrupt segment proves the absence of no record of its connections. It is still reported as corrupt.

## Test

`CoverageTest.SnapshotWithCorruptFrameShowsNoContradiction`

## Cost

A snapshot with such a segment shows no lost synced write of those connections.
