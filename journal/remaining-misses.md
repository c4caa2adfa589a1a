# The remaining misses on radio links, by cause

## The problem

At 0c16164 the sender met nearly all fixed scenarios, which says little about other workloads. We compared it with 449e8c0 case by case, on
30 random scenarios of each of 18 kinds: faults, aggregation, overload, keyframes, policers, recordings and shared cells, and also 5 to 60 frames per
second, several cameras, video towards the robot, lifetimes from 70 ms to 1 s, driven robots, a thin or distant extra path, a lossy path and sparse traffic.
A trace joined each datagram's path estimates with its arrival. All figures are simulated.

0c16164 was better than 449e8c0 or equal in the mean of every kind. One case was much worse (42% of frames against 11%).

| Cause | Where it dominates | Result |
| --- | --- | --- |
| Random loss on a path that took equal turns with a better one | All steady links: nearly every miss | Reduced, below |
| The receiver ended its wait early | Large frames at 5 per second, with a distant path | Fixed |
| The link's rate was overestimated | Jitter of 10 ms or more, with long messages or overload | Fixed |
| A frame left without a confirmation, or moved to a path that had died unnoticed | Driven robots on modem links | Reduced |
| A rate limit without overload | 40 ms grants after a failover; 0.05 to 0.1 points on the highway recording | The controller's |
| Frames that no path can carry in time; stalls during their first round trip | Keyframes, overload, recordings | Left |

"Sum" below is the mean of three percentages: datagrams in incomplete frames, missed control, and transmitted datagrams that missed.
"Relative" is the geometric mean of that sum's ratio over the cases. Its noise is about 1%.

## The receiver's early release

The first arrival after a pause shortened the wait for all of its predecessors, so that a stream is never interrupted for a lifetime. The limit
stayed after delivery had resumed, and dropped the part of a frame that was on time on a slower path. It now ends with the interruption.
With a thin or distant extra path, frames missed fell from 5.4% to 3.3%. Having no such limit at all gains the same, and would give up the bound on the longest gap.

## The link meter's bias (3de2dd8)

The mean rate was raised to every lower bound that the latest packets gave, so jitter could only increase it. Two links of 8 Mbit/s with 25 ms of jitter read as 13 to 30.
Percent missed with video and a 256 KiB message every 2 s, and with keyframes under jitter:

| Variant | Control | Messages | Keyframes |
| --- | --- | --- | --- |
| Before | 0.81 | 43 | 0.34 |
| **No raising of the mean** | 0.09 | 5.9 | 0.33 |
| No correction for the stretch of a train's start | 0 | 0 | 0.70 |
| The first, and half of that correction | 0 | 0.7 | 0.36 |
| The first, and that correction only for packets sent together | 0.10 | 4.0 | 0.33 |

The last variant left 12% of a policed case's capacity unused. The chosen one also lowered the sum under overload by 1.1 points.

## Loss below 1% (25b2899)

The CUSUM test ignores loss under 1.4%, so paths with 0 and 0.3% took equal turns. A path's share now falls with its loss.

| Variant | Relative | Datagrams lost when the slow path dies one way (limit 7.5) |
| --- | --- | --- |
| Before | | 7.4 |
| The share follows the raw loss ratio of 1,000 packets | -16% | 8.7, and a longest gap of 165 ms |
| A lower bound, 1 standard deviation below the count of 3,000 packets | -11% | 7.9 |
| The same, with at least 18% of the turns instead of 5% | -9% | 7.9 |
| 1.5 standard deviations | -7% | 7.4 |
| **1.3 standard deviations, with 500 more packets in the denominator** | -5% | 7.3 to 7.6 |

We had guessed that noise in the shares costs nothing, since a fleet's mean share stays the same. But a robot with all traffic on a dying path loses more than twice
as much as one with half, because the other path's feedback no longer reports on it. The runs last 22 s, in which 0.3% is a few losses. In 120 s on paths that lose 0.3% and 0.05%, misses fall from 0.17% to 0.09%.

## Driven robots on modem links

Percent missed in the first 500 ms, without random loss, with 10 ms grants and 10% retransmissions. The sampling error is about 0.1 for commands and 0.15 for video.

| Change, by itself | 10 commands/s: the fast path dies | The slow path dies | Video: fast | Slow |
| --- | --- | --- | --- | --- |
| Before | 1.1 to 1.4 | 4.2 | 0.9 | 0.8 |
| The unused path is confirmed before every frame | 1.1 | 0.1 | 0.9 | 0.8 |
| The same, only while over 2% of the datagrams move to it | 1.4 | 0.9 | 0.8 | 0.8 |
| With that, a probe's expected time follows only the backlog | 0.8 | 0.8 | 0.8 | 1.0 |
| With both, the confirmation is planned later and awaited more often | 0.7 | 0.7 | 0.7 | 0.9 |

- One retransmitted probe raised the predicted round trip, so the next confirmation seemed to come after the hold, and the frame left on evidence 100 ms old.
- The last two rows add only the backlog to the expected time (patches/confirmation-backlog.patch). 25b2899 instead predicts the round trip anew if
  there is a backlog, and has 0.7, 0.6, 0.5 and 1.2. The patch lowers a driven robot's video p99 on steady links from 51 to 48 ms. It is not applied, because with it
  `FailoverOntoFullBackhaulKeepsControlOnTime` has 94.9% instead of 98%.
- With random loss, on seeds 901 to 903 at e2bb0be, `path-death/driven-commands` misses 0.80% and `driven-video` 0.99% on modem links.
- Nobody had measured the slow path's death on modems. 6% of the holds time out spuriously, and their commands took a path that was probed once per second.
- Confirming that path always raises the overhead of 100-byte commands from 490% to 620%, so it is done only where timeouts are frequent.
  With a dead standby, driven video misses 1.7% instead of 4.7%.
- For video, each variant that gained when the fast path dies lost as much when the slow one does. Waiting for every confirmation gave 0.4 and 1.4.
- For robots that are not driven, the same probes lowered missed commands on the highway recording from 0.77% to 0.57%, but raised control from 0.71% to 0.78%. They do not get them.

## Ablations

Each mechanism was removed by itself. None could be deleted.

| Without | Random scenarios | Why it stays |
| --- | --- | --- |
| Earliest completion first | Sum 3.4 -> 12.6 with a thin or distant path | |
| The backlog's reserve; the likely excess | Sum +8.6; +1.3 under overload | |
| The dip risk | Sum +0.6 on rate recordings | |
| The hold's reserved slack | Sum +0.6 to +0.9 with short lifetimes | |
| The idle period; the budget of large batches | Sum +0.7 each with long lifetimes | |
| Removing overdue paths before the choice | No change | Highway recording 0.57 -> 0.77% |
| The weight of outages after a timeout | No change | Highway commands about 0.63 -> 0.77% |
| The limit on a path's extra queue | No change | 49 feedback packets instead of at most 45 under a gateway's limit |
| A separate queue budget for `normal` | No change | Queue p99 of up to 87 ms instead of 77 in a long overload |
| The share's term for the mean queue | No change | Highway recording 0.57 -> 0.59%; control in a severe onset just under 98% |
| The steep term of a timed-out path's risk | No change | 74.5 datagrams lost in a common stall (limit 72), and a longer queue in overload |
| Fastest path only for light traffic | No change | Median latency 20 -> 36 ms at 2 datagrams per second |

## Stalls and a metered standby

A pause of the gateway for 20 ms moves 3 to 5 of 200 datagrams per second to a standby; 449e8c0 moved 3. A pause of the robot moves none in the simulator.
For one round trip, a stalled peer cannot be told from a dead path, and waiting for the grace period would give up the 99% with a standby as the survivor. We left it.
