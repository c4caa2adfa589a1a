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
