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
