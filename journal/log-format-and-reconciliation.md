# Log format and reconciliation

## Problem

Logs must cost about 1 byte per datagram or less, survive a power loss at any moment, and recover
from a full disk. An hour of a 250-robot gateway must reconcile in under a minute, in bounded memory.

## Format

Ranges are coded relative to the previous record of the same frame only. Coding them relative to
the previous frame would save an estimated third to half of the bytes (not built), but one damaged
frame would then make the rest of the segment unreadable. Measured without it: 0.35 bytes per
datagram on a gateway and 0.62 on a robot at 0.2% loss, and 0.53 and 0.83 at 5%. That meets the goal,
so frames stay independent.

A segment is abandoned after any failed write or sync, and each new one repeats the open connections.
Truncating and retrying was rejected: after a failed `fdatasync`, Linux may drop the dirty pages and
report success the next time.

## Reconciliation

A first pass estimates the intervals of each connection. Later passes join as many connections, or
windows of one, as fit a limit. An external sort would read the logs once, but needs scratch space
and loses the order of the output; it was not built.

Input: `generate_fleet_logs`, 198 million datagrams. One core of a busy 32-core AMD EPYC.

| Version | 0.2% loss | 5% loss (9.9 million unknown outcomes) |
| --- | --- | --- |
| Boost.ICL interval sets, 2^20 intervals per pass, rows as JSON objects | 7.6, 13.4, 13.9 s; 97 MiB | 118, 131 s; 90 MiB |
| Rows formatted with fmt | not measured | 137 s under `perf record`: no visible gain |
| Sorted vectors and one sweep | 4.4 s; 69 MiB | 45 s; 82 MiB |
| 2^22 intervals per pass (chosen) | 3.5, 3.5 s; 151 MiB | 25, 26 s; 216 MiB |

The first guess, that building JSON objects was the cost, was wrong. The profile showed about two
thirds of the time in tree traversal and allocation, and a fifth in decoding the gateway's segments
again on each pass.

## Logs that are still growing

Each end is both sender and receiver, so no order of copying two live logs avoids an acknowledgement
whose delivery record was written after the copy. That looks exactly like the data loss that
reconciliation must detect. A writer therefore holds a lock on its segment, which tells a reader in
place that the log may grow. For copies the user must say so, because ignoring a missing tail by
default would hide real violations.

## Maintenance or lost writes

Release 0.1.0 took a log for complete if it had a segment 0. Archiving, an empty disk, a restored
backup and a deleted middle segment each gave 123 to 397 false contradictions. The burden of proof is
now reversed: a record is missing only if the inputs hold the part of the log that must contain it.

The hard case is a backup taken during a run. It ends in the middle of a segment, byte for byte like
the segment of a build without `fdatasync` after a power loss, and a restart follows both.

| Option | Result |
| --- | --- |
| Chain segments by identifier | Detects archiving and empty disks. A backup restores the chain too |
| Compare the times of both logs | Both cases leave the same interval without records, and robots boot without clocks |
| Record the boot identifier | A restore often comes with a reboot |
| Store the file's inode number and creation time in its header (chosen) | A restored file differs, and one that lost power does not. The next start appends the verdict, so it survives collection |

The first three were rejected without being built. A rolled-back disk image keeps its inodes, and is
a disk that lost synced writes by any test, so it still needs `--snapshot`.

A connection that the receiver's log does not mention is a contradiction only if the robot's epochs
place it after a crash within an unbroken series of segments, or in an emptied segment. A robot's
first or last connection to a gateway, lost whole, is therefore only `unverified`.

As a control, a gateway ran on ext4 in a loop device with `fdatasync` disabled, and restarted from a
copy of the image taken when it was killed. With 4 KiB sectors, `reconcile` found 359 missing records.
With 512-byte sectors the direct writes had reached the image, and nothing was lost. With `fdatasync`,
both had no contradiction and nothing unverified.

## Linear time

A pass took whole connections, and so read all of their gateway's segments. It now takes all
connections of a stretch of the gateway's log. Generated logs, one run each on a busy machine:

| Gateways × hours | Before: time, bytes read | After |
| --- | --- | --- |
| 1 × 1 | 3.1 s, 0.4 GB | 3.0 s, 0.4 GB |
| 12 × 1 | 44 s, 5.2 GB | 45 s, 5.6 GB |
| 1 × 10 | 71 s, 9.4 GB | 33 s, 5.1 GB |
| 1 × 24 | 297 s, 41 GB | 87 s, 12.3 GB |

## Default retention

A gateway logs up to 1.7 GB per day. A default age or size limit would bound that, but an upgrade
would then delete confirmed records, which nothing can recreate. So the default still deletes nothing.
The log warns at 10% of free space and stops at 2%, after which outcomes are `unknown`, visibly.
