# Flash wear

## Problem

A robot's log of 10 MB per day caused 5.7 GB of block writes. Each of four commits per second appended
about 30 bytes and called `fdatasync`, which wrote a 4 KiB page and, because the file had grown, a
12 KiB transaction of ext4's journal. The goal was under 1 GB, with `delivered` as durable as before.

## Options

A script appended 35 bytes four times per second for 30 s, each time with `fdatasync`, on a fresh ext4
image in a loop device. The figures are the device's written sectors, scaled to a day.

| Method | GB per day |
| --- | --- |
| Append | 5.72 |
| `fallocate` first | 1.68 |
| Write 64 KiB of zeros first | 1.60 |
| `O_DIRECT` in 512-byte sectors, extending the file | 1.29 |
| `fallocate` and `O_DIRECT` | 0.46 |
| 64 KiB of zeros and `O_DIRECT` | 0.37 |

Preallocation alone, the obvious remedy, cannot meet the goal: four pages per second are 1.42 GB.
Fewer commits would delay every outcome, and lose more records in a power loss.

## Choice

Zeros and `O_DIRECT`, but only up to the next 4 KiB boundary. A crashed segment then wastes no space,
and a reader finds the end of the content in the last 8 KiB. The daemon, at 200 datagrams per second,
writes 0.49 GB per day. The sectors account for 0.18 GB; most of the rest should be ext4 journaling
the modification time every 5 s.

A device with 4 KiB logical sectors rejects these writes, which then go through the page cache. Only
fewer commits help there: at one per 550 ms the daemon writes 0.84 GB per day.

## Silently buffered writes

f2fs, and ext4 with `data=journal`, accept `O_DIRECT` and then use the page cache. On the latter the
daemon wrote 7.1 GB per day, because nothing told it to slow down.

| Way to notice it | Result |
| --- | --- |
| `statx` with `STATX_DIOALIGN` | Not tried: it needs Linux 6.1 |
| A misaligned probe write, which a direct file rejects | Not tried: f2fs rejects it too, and still buffers aligned sectors |
| Whether the page is cached after the write | Not tried: the kernel drops it after a buffered `O_DIRECT` write |
| `ru_oublock` around the write | Chosen. It counts 1 sector for a direct write, and 8 for a dirtied page |

Each commit then costs about 20 KB, so 550 ms would not be enough. At one per 2 s the daemon writes
0.88 GB per day. A closing peer waits only 1 s for its outcomes, so the interval is suspended for a
second whenever a connection opens.

## btrfs

btrfs writes 74 kB for any sync, so a commit every 2 s costs 3.4 GB per day. [No way of writing](bugs/O14-wear-and-memory.md) reduces that, and a second series on Linux 7.3 gave the same figures:
73.7 kB with and without `FS_NOCOW_FL` and `O_DIRECT`, and 135 to 143 kB with `msync` or `O_DSYNC`. Even an overwrite in place changes the inode, so the sync copies two nodes of the log tree to both metadata copies.

Staying under 1 GB would need a commit only every 7 s, but an outcome becomes `unknown` after 4 s. So this is a limit of the file system, and no longer listed as a bug.
After `mkfs.btrfs -m single -n 4096`, a sync writes 16 kB, and the daemon 0.75 GB per day (one run of 62 s).
