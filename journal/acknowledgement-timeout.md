# One acknowledgement timeout, and driven robots on the fastest path

## The problem

Six parts of the sender each had their own definition of "overdue": path liveness (two), loss hints, the hold, the
prober and the receiver's period predictor. In 449e8c0, taking turns doubled a driven robot's command p99, and ten
commands per second missed 6 to 20% in the 500 ms after a silent path death.

Unless stated otherwise, figures are percent missed in the first 500 ms after the fast path dies, from the traffic and
events of `scenarios/path-death/`. They are means of two or three of the seeds 21 to 23, which tuning used. Random loss is 0.2
of each, and the sampling error is about 0.2, or 0.5 with 30 ms of jitter. `docs/measurements.md` has figures on other seeds.

## The timeout (6d58e0e)

`PathLiveness` computes a packet's arrival timeout on the peer's clock, and its acknowledgement timeout from that.
Everything else adds at most a grace period. The receiver predicts sparse frames with the sender's `FramePredictor`.
The loss hint tests passed unchanged.

- **Folding a report's evidence into the same member failed.** A report that lacks a packet made its timeout "now". The robot's
  silence detector took that for a missing answer, and searched for gateways: under gateway overload, 37% were on time
  instead of 48%. A report proves that the peer is not silent, so it has a member of its own.
- **It did not shorten the code.** The definitions and `ArrivalPredictor` went, and the mechanisms below came. The files of feedback, liveness,
  confirmations and scheduling grew from 2,046 to about 2,160 lines, and from 69 to 71 constants.

## Each change by itself

Each row compares consecutive builds, or one build with one parameter changed.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Driven robots take no turns with a slower path | Control median; command p99, ms | 35; 46 | 19; 28 |
| Driven robots wait up to 8 ms | Video | 2.4 | 0.6 |
| | 10 commands/s, one probe each | 4.3 | 0.8 |
| A hold that times out moves its batch, and light traffic probes the path that it left | 10 commands/s | 2.0 | 0.2 |
| | 10 datagrams/s at weight 1 | 2.6 | 0.4 |
| A probe on one path does not cancel the other's timed acknowledgement (with the first build's other changes) | 10 datagrams/s, the slow path dies | 4.8 | 0.4 |
| A probe on the slow path leaves no gap in the fast path's probes, and only a usable path ends a hold | Driven video on modems | 2.8 | 1.3 |
| The latest sample's jitter is subtracted from the predicted round trip | 10 commands/s | 0.8 | 0.2 |
| Jitter counts once in the lateness risk | Fleet traffic, 30 ms of jitter | 3.3 | 1.3 |
| | 130 ms RTT, whole run | 1.64 | 1.47 |
| A timeout weighs more on a path with recent outages | Highway recording, whole run: all; commands | 0.64; 0.78 | 0.52; 0.63 |
| Commands beside the peer's video get probes | Highway recording, commands | 0.89 | 0.61 |
| A frame that is predicted far ahead does not interrupt the probes | Irregular commands on modems | 6.4 | 0.6 |
| A driven robot's unused path is probed in proportion to its confirmations | Irregular commands, the slow path dies | 1.4 | 0.5 |
| Timed acknowledgements of up to 250 ms, and a probe beyond (d8d0a38) | 5 and 2 datagrams/s | 19.6 and 74.8 | 0.4 and 0.7 |
| The dropped end of a burst counts as loss | Keyframes behind a policer, whole run | 1.01 | 0.64 |
| A link that often has a queue adds a risk in proportion to the load | Three LTE recordings, whole run | 0.45 | 0.35 |

## Waiting against more frequent probes

Driven robots, on the build after 6d58e0e. Latency is the median and p99 on two modem links with 4.2 Mbit/s of video.

| Design | 10 commands/s | Video | Video on modems | Overhead: commands alone; video | Command latency, ms | Control latency, ms |
| --- | --- | --- | --- | --- | --- | --- |
| **Wait up to 8 ms** | 0.8 | 0.6 | 1.6 | 480%; 16% | 22, 51 | 31, 63 |
| No wait, a probe every 10 ms | 2.0 | 2.4 | 4.1 | 1,840%; 18% | 21, 42 | 30, 59 |
| No wait, a probe every 4 ms | 1.9 | 2.0 | 3.4 | 3,450%; 26% | 21, 45 | 31, 61 |
| Wait, and take turns | 0.3 | 0.4 | 0.8 | 494%; 16% | 32, 54 | 44, 68 |
| The fast path alone, without a second | | | | 11% | 21, 32 | 28, 56 |

Probes cannot replace the wait. Without one, the sender leaves a path only when an answer is a whole jitter margin late, and that margin,
not the interval, is most of the evidence's age. The wait costs commands 8 to 9 ms at the p99 and 1 ms at the median.

## What failed

- **A risk of 0.2 instead of 0.01 for a path that has just timed out** gave 2.6 instead of 4.2 with 30 ms of jitter. But spurious timeouts then
  sent traffic to a 0.3 Mbit/s path (0.60% missed instead of 0.27%) and into an MTU black hole (4.9% instead of 0.8%). The real
  cause was the survivor's lateness risk. The risk of an unvalidated size rose from 0.05 to 0.25 instead.
- **Halving the jitter term** of the lateness risk helped with jitter, and cost 0.24 points at 130 ms RTT.
- **Waiting for a confirmation that the hold cannot cover** gained nothing on modems, and added up to 5 ms to the command median.
- **A prediction error of 20 packets' transmission time** gained as much on three recordings as the dip risk. It was not kept, because by
  the formula it outweighs a timeout on a thin survivor, and would delay that failover.
- **A dip risk in proportion to the mean queue**, counted with the outage risk, raised the misses beside an upload on both modems from 0.51% to 1.20%.
  It now saturates at a mean queue of 4 ms and is a term of its own, which gives 0.51% again.
- **A longest hold of 28 ms** for the lower priorities raised the fleet's p99 from 66 to 70.5 ms. With 25 ms it is 68, so the limit is 26.
- **A hold of 8 ms on loopback** raised the p99 of 1,000 commands per second from 2 to 8.4 ms. It is now at most half of a round trip.

## What remains

- **A standby carries more.** It takes over at the timeout instead of one jitter later. On modem links with retransmissions its bytes rose from
  1.2% to 4% of the primary's, and on steady links from 0.4% to 0.5%.
- **Driven robots on modems** miss 1 to 1.5%, because 8 ms do not cover the jitter of grants and retransmissions. Turns would remove that, for 13 ms
  of control latency.
- **The highway recording** stays near 0.55% against a target of 0.5%. Weights for outages, turns and queues each moved it by at most 0.03 towards the target.
