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

A script then overwrote one block 40 times, on a fresh image in a loop device. No durable method is cheaper:

| Method | kB per commit |
| --- | --- |
| `O_DIRECT` and `fdatasync`, as the log does | 73.7 |
| The same after 1 MiB of zeros, or with `FS_NOCOW_FL` after zeros or `fallocate` | 73.7 |
| `FS_NOCOW_FL`, zeros and `O_DSYNC` | 143.4 |
| `FS_NOCOW_FL`, zeros and `msync` | 331.8 |
| `FS_NOCOW_FL`, zeros and `O_DIRECT` without a sync | 4.1, but the device gets no flush |
| `fdatasync` after `mkfs.btrfs -m single` | 41.0 |
| `fdatasync` after `mkfs.btrfs -m single -n 4096` | 16.4 |

These figures fit two metadata nodes per copy, a superblock and the data, so only `mkfs` can reduce them. A commit already syncs just one file.

Omitting the sync of commits without deliveries was not built. The file system's periodic transactions cost only 0.4 GB per day, but a power loss would
erase up to 30 s of a robot's events, which are the evidence of an accident, and a robot that receives commands would gain nothing.

## Test

`test_reconcile_needs_under_one_kilobyte_per_segment`. The wear is a documented limit of btrfs; see [flash wear](../flash-wear.md#btrfs).

## Cost

None.
