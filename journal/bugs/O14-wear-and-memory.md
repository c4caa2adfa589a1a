# O14: flash wear on btrfs, and the memory of `reconcile`

## Found by

A model that tested storage.

## Symptom

A robot writes 3.4 GB per day on btrfs. `reconcile` needed 1.9 kB per segment.

## Cause

Each segment had several `std::filesystem::path` copies, which store every component separately. btrfs writes far more
than the changed block for each sync.

## Fix

Paths are strings, and the search for predecessors keeps two indexes: 496 bytes per segment.

The wear is open. The flag `FS_NOCOW_FL` on the segment gave 3.38 GB per day instead of 3.42, and was not kept. Rarer
commits are limited by the 4 s after which an outcome is `unknown`: at 79 kB per commit, 1 GB per day needs 7 s.

## Test

`test_reconcile_needs_under_one_kilobyte_per_segment`, and an expected failure in
`tests/known_issues/test_storage_issues.py`.

## Cost

None.
