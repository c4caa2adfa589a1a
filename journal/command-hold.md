# Any packet ends the hold of a driven robot's commands

## Problem

On two modems, commands had a p99 latency of 58 ms, and on the faster one alone of 34. A command waited for the answer to a planned probe, which has the grant and HARQ delays
of both directions, and 6% of those holds timed out and moved the command to the slower path.

## Options

A driven robot's video and probes arrive at least every 10 ms, and each of them proves that the path has not died. The options differ in how old that
packet may be, and in how long an overdue acknowledgement is ignored. Paths of 15 and 35 ms, 50 commands/s. The deaths have no random loss,
and their columns are the percent of the commands of the first 500 ms that missed. The rows in bold have 20 seeds, and the others 6.

| Age, tolerance | p99, ms | The fast path dies | The slow one | Only the fast downlink |
| --- | --- | --- | --- | --- |
| **Before: a planned confirmation** | 58.5 | 0.60 | 0.65 | 4.2 |
| A reviewing model's prototype: 12 ms, 20 ms | 41.4 | 1.57 | 0.29 | 8.8 |
| **`resilient`: a packet after the offer, none** | 51.0 | 0.19 | 0.55 | 5.0 |
| 0, 8 ms | 48.5 | 0.23 | 0.23 | 6.5 |
| 0, 20 ms | 46.5 | 0.32 | 0.09 | 7.3 |
| 0, and a wait of 20 ms instead of a tolerance | 55.1 | 0.42 | 0.29 | 5.2 |
| 5 ms, 8 ms | 44.6 | 0.56 | 0.25 | 7.1 |
| **`low-latency`: 5 ms, 20 ms** | 42.0 | 0.40 | 0.08 | 8.5 |
| 8 ms, 12 ms | 42.2 | 0.97 | 0.19 | 7.9 |

The 99% allows evidence that is 5 ms old, so both profiles keep it. The prototype broke it only because it accepted 12 ms.
What the tolerance really costs is a death in the sending direction alone, which only an acknowledgement reveals. The default therefore has none.
It still loses 0.2 commands more per such death, and gains 0.1 per ordinary one.

With 30 ms of jitter, the p99 falls from 94 to 73 ms (`low-latency`: 70), and on steady links it stays at 28 (21). With four cameras on three 5G links, it falls from 41 to 32.
Where the video takes another path than the commands in most frames, the default's rises from 56 to 60.

## What failed

- Waiting for a packet on whichever path is preferred. An unused path is silent, so after a death the survivor's hold timed out too, and 1.8% missed.
- Enabling it by the mean pause between arrivals instead of the rate of Data packets. A handover switched it off for a second, and without video it was on and cost 3 ms.
- Enabling it only on a path with 75% of the peer's traffic. That repairs the last case above, but loses the gain with four cameras.
- The same for video gained nothing by default, and 7 ms of its p99 with `low-latency`. A robot receives too few packets to count on it.
