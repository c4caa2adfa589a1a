# The control law of the second sender

[congestion-control.md](congestion-control.md) and [small-bottlenecks.md](small-bottlenecks.md) describe the first one.
[sender-ablations.md](sender-ablations.md) compares both on all scenarios, and each mechanism by itself.

## The problem

The window of 0.1.0 took any delay above 28 ms for congestion. Beside an upload it delivered 54%, and in a failover
to an idle modem 28%. Higher thresholds broke fairness. The recordings set the budget: with no rate limit at all,
the 5G recording gave 99.27% against a target of 99.25%, and the weak LTE one 94.64% against 94.5%. So a false alarm
had to cost almost nothing, while 800 robots still had to react within about 100 ms.

Figures below are simulator runs during development, on one to five seeds and up to 200 robots. Each compares two
versions of its moment, so they do not add up.

## Laws that were built

Percent of control datagrams on time. The first three rows are earlier builds than the last three.

| Law | Shared tower | 65% backhaul | 26% backhaul | 8 robots, 600 s |
| --- | --- | --- | --- | --- |
| Sawtooth on growth alone; the base delay restarts at each reduction | 58.0 | 84.0 | 63.6 | 39.2 |
| Sawtooth; the base restarts if a reduction has no effect | 90.6 | 99.0 | 87.6 | 69.0 |
| Sawtooth with a fixed base | 99.8 | 99.0 | 97.6 | 97.4 |
| Trials and surge warning, then a continuous integral law | 85.7 | 99.2 | 92.4 | 81.5 |
| The same with a proportional term | 87.0 | 99.7 | 88.7 | 85.7 |
| **Trials and surge warning, then the sawtooth** (before its later fixes) | 99.5 | 99.7 | 91.6 | 94.8 |

- **Growth alone** was the attractive idea: no base delay, so no trouble with steps. Each drain ended a little above the
  last, and the queue ratcheted to 150 ms. Any rule that raises the base did the same more slowly.
- **A fixed base** was good in overload and bad on radio: 96.8% on the 5G recording, 88.2% on weak LTE, 68% beside an upload.
- **The continuous law** oscillated. It got less tuning than the sawtooth, so the table understates it. We kept the
  sawtooth because each of its cycles shows the base delay, which needed a separate mechanism in 0.1.0.

## Telling lasting overload from a radio event

| Attempt | Result |
| --- | --- |
| Hold the limit as long as the overload has lasted | 98.97% on 5G and 93.8% on weak LTE. Sparse probes made an idle path's staircase look like seconds of growth |
| Trials that end with the queue, lasting after three | 99.24% and 94.4%. Four robots on one tower lost 2.4 s |
| Lasting after two | That tower: 60.6 to 65.3% on time |
| A surge counts only after a rise in the path's own load | Host stalls and common spikes no longer start a limit |
| Undo a reduction if the delay had stopped growing | Delay steps common to 30 robots: 97.4 to 98.1% |
| Leave after 0.7 to 1.2 s above the target | Too short let fleets escape, too long starved a robot beside an upload |
| A confidence from each reduction's effect | The common steps: 99.1% |

Deleting the gateway's surge warning was tried first. Without it the queue's p99 in a mass failover was 84 ms instead of 38.

## Fairness

- An increase proportional to the root of the rate converged too slowly: Jain 0.947 on the 26% backhaul, 0.981 with a constant one.
- Reducing by each sender's measured slope made shares differ by that slope's error. Ordinary reductions are now equal.
- A subflow that missed the start of an overload never joined, because the others kept the queue short for it. The gateway
  now tells it, from the correlation of queues. With one overloaded partner as proof, one false limit spread to all
  robots beside an upload (95.6%); three partners and a higher confidence stopped that.

## Loss

An experiment cannot work alone on a shared shallow buffer: one sender's reduction leaves its loss unchanged, so every
sender learned to tolerate 74% (39% of sent datagrams on time). Loss with a queue is therefore never tolerated.
Treating one round of severe loss as lasting hurt a failover beside an upload (94% in the second 500 ms), so two rounds are needed.

## The published rate

One fast average of dispersion published 4 to 10 Mbit/s on a 7.7 Mbit/s link that releases packets every 20 ms, and a source
that followed it had 82% on time. An average ten times slower gave 100% in three runs, at 5.6 to 6.8 Mbit/s. Counting more
pairs as queued helped evenly spaced traffic on thin links (99.2 to 99.6%), but we removed it: it can make a shared
queue look like the sender's own, which disables the limit.

## What was not achieved

The aim was half of the 107 named constants in controller, estimators and scheduler. There are about 80, and the send and
feedback code has more than before. Each simpler law above failed one of the two sides of the problem.
