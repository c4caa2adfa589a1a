# Scheduling, feedback and reordering

## The problem

The first 500 ms after a path dies hold 100 datagrams, so 99% allows one miss, and random loss takes a fifth
of it. With half of the traffic on the dying path, the sender has about 8 ms to notice. Feedback that fast
costs cellular bytes and most of the gateway's CPU.

## The design

A simplified model, studied before the product was written, gave eight separate rules (skip an overdue path, add 100 ms for a lossy one, split under
100 ms, and so on). They conflict as soon as two apply: is a path that is 2 ms overdue worse than one that
loses 5%? So every kind of evidence became a risk of missing the deadline, and the scheduler takes the least.
A just-overdue path has 0.5%, which grows with the cube of the overdue time. A false alarm therefore moves
traffic to a healthy path, and not to a lossy or secondary one.

One-way delays are measured against the peer's unsynchronized clock. The offset is the same on all paths, so
they compare exactly, and asymmetric paths need no special case.

There is no waiting queue under the default controller: a batch is refused or leaves at once. Paths are chosen
at transmission from real state, which avoided a planner that would simulate the batch. The queue exists for
CCID 2, whose initial window is smaller than one frame.

## Each mechanism by itself

Simulator, seed 301, commit 0309a7b with one patch from `ablations/` (in 4c8784b). `path-death` has 120 robots, so each
first-500-ms figure is over 20 robots and good to about 0.2 points.

| `path-death` | A silent | B silent | A uplink only | Whole run | Overhead, % |
| --- | --- | --- | --- | --- | --- |
| **Default** (heartbeats every 6 ms) | 99.12 | 99.05 | 96.00 | 99.72 | 23 |
| `no-failure-risk` (a path is left after 500 ms) | 50.36 | 51.19 | 50.40 | 98.76 | 23 |
| `no-heartbeats` (acknowledgements within 6 ms) | 96.64 | 94.24 | 95.35 | 99.67 | 14 |
| `heartbeats-10ms` | 98.64 | 98.76 | 96.40 | 99.71 | 18 |
| `heartbeats-4ms` | 98.96 | 99.52 | 96.40 | 99.73 | 30 |
| `no-split` (median latency 22 ms instead of 39) | 97.88 | 99.86 | 93.15 | 99.67 | 19 |
| `no-cross-path-reports` | 99.04 | 98.95 | 96.10 | 99.72 | 22 |

6 ms is the cheapest of these that keeps 99%. Reports about the other paths gain nothing measurable here. They
stay because they keep a path usable whose reverse direction is dead.

| Patch | Scenario | With the mechanism | Without |
| --- | --- | --- | --- |
| `no-loss-detector` | `promise-edge` | 99.53% | 98.20% |
| | `bursty-loss` | 99.58% | 99.27% |
| `no-outage-risk` | `flapping-extra-path` | 99.74% | 99.54% |
| | a recorded AT&T trace beside a clean path | 99.58% | 99.04% |
| `no-path-hints` | `steady`, p99 | 52 ms | 108 ms |
| | `control-loss`, p50 / p99 | 38 / 75 ms | 66 / 134 ms |

A clean path alone gives 99.8%, so a bad second path still costs up to 0.2 points: the scheduler keeps trying it.

## What failed

- **A CUSUM threshold of 2.5**, as in the model. The longest gap in `path-death` was 181 ms, probably because a
  healthy path was marked lossy and one robot had everything on the path that died. At 3.2, two of ten seeds
  still exceeded 150 ms (155 and 194). At 4.1 none did, but a lossy extra path then cost over 0.3 points in its
  regression test. A mark now starts at 3.2 and ends early unless the score reaches 4: 121 to 148 ms on those seeds.
- **Counting late datagrams as losses.** It fixed the AT&T case (98.5 to 99.7%), but two thin paths then marked
  each other lossy and overloaded the other (97.6%). Lateness now adds a separate risk of at most 0.4%.
- **Leaving the split after a single outage.** When two paths die in turn, that put all traffic on the next one
  to die: 0.62% missed against 0.55%. One outage is now just too little to end the split.
- **Adding a stall's overdue time to the predicted delay.** No measurable effect on three traces; removed.
- **Link rate from back-to-back packets only.** Evenly paced traffic gave no sample, and paths of 0.7 and
  1.7 Mbit/s delivered 98.6%. Packets sent clearly closer together than any have arrived now count too; together
  with the controller changes of that step, 99.5%.
- **Splitting without a reorder buffer** dropped the slower path's whole share (38 to 45% on time).

Not built: pacing for `low-latency` (the model shows fewer losses per death for 6 ms of median), and holding
datagrams while all paths stall.
