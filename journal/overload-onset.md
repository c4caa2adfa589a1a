# The onset of overload, recovery and fairness

[path-model.md](path-model.md) describes the controller at 0c16164. This entry covers the commits from 4a231e9 to e56eb1b, and the tuning after them.
[The manual](../docs/internals/congestion.md) describes the result. [dip-recovery.md](dip-recovery.md) replaces the growth rule and the figures for dips and stalls.

## The problem

- Beside a starting TCP upload (12 Mbit/s, 55 ms buffer), 90 to 93% were on time, against 98.5% in 0.2.0.
- A failover onto a backhaul that was already full stopped control for 0.3 s. A drop to a third of the capacity stopped it for 0.52 s.
- Robots with two paths through one tower had a Jain index of 0.95.
- On real machines, a dip of 300 ms caused refusals for 3 s.

All figures are simulated, on two to six seeds, with 8 to 240 robots. Each compares two builds of its moment.

## Causes, from traces of single robots

| Symptom | Cause |
| --- | --- |
| Upload | A slow start is a ramp with a slope of 0.3 to 0.7, as an onset is. No projection can know that the buffer ends at 55 ms |
| Full backhaul | The failover limit needed a report, which came 30 to 140 ms after the traffic had moved |
| Severe drop | The first report of a rise ended the slack of the deferred batches, which were then transmitted |
| Unfairness | A batch that one path's credit admitted went to the preferred path once no credit was left. That path's debt grew without bound: 135 kB/s under a limit of 70 |
| Second outages | A limit ended after one reduction without effect. It was also cancelled if the queue stopped growing before the reduction, which the others' deferral causes |

## Changes that were kept

| Change | Gain by itself |
| --- | --- |
| Only defer until the round trip exceeds 95 ms, except after a failover | Upload 90.2 to 98.6%, no refusals |
| Judge a reduction by the standing delay | Upload 90.2 to 91.7%; with a 75 ms buffer 88.6 to 91.1% |
| Two losses at an onset make its limit tentative | Upload with a 75 ms buffer 90.5 to 93.4%, and 95.2% if a tentative limit ends below 22 ms instead of 8 |
| Deferred batches are the first part of the drain | First 500 ms of a failover 54.7 to 59.3% |
| Overdue feedback after a rise is its second increment | Severe drop: longest gap 524 to 455 ms with a loose threshold, which refused in stalls. 479 against 492 ms with a safe one |
| Deferral ends 10 ms before the deadline instead of 20 | That gap 492 to 468 ms |
| An urgent rise does not shorten the deferral | That gap 463 to 420 ms |
| A standing bound on the bytes in flight at a full bottleneck | Full backhaul: first 500 ms 21 to 42%, control in 2 s 87.9 to 90.5% |
| The usual rate becomes the limit once that queue passes 22 ms | That control 91.1 to 98.2% |
| A cut of 40% before a limit ends for lack of effect | That control 98.2 to 99.4%; driven video on a small backhaul 96.9 to 98.8% |
| The path with the least debt takes what no credit covers | Shared tower: Jain 0.96 to 0.99 |
| A reduction starts from the limit unless 1.4 times the used rate is lower | 16 robots with two paths: Jain 0.965 to 0.982. The used rate is noisy at low rates, so the slowest were cut most |
| An ordinary reduction drains 8 ms more | Control after a severe drop 89.1 to about 90.5% (measured with drains of 1.25 and 1.5 times) |
| Exponential growth while the queue stays empty | Shared cell 7.09 to 6.74% missed; refusals around a 300 ms dip 801 to 679 |
| That growth replaces the additive one instead of adding to it | Control after a severe drop 90.2 to 91.6% |
| Losses start no limit just after a long queue has vanished | Second 500 ms after a failover beside an upload, worst of 6 seeds: 97.0 to 99.5% |
| Growth of 90% per second | 80% took more than 1.2 s after a 300 ms dip. With 100%, control after a severe drop was 90.5 instead of 91.4% |
| A slope above 2.7 without a failover makes the limit tentative, and a stall of both paths is no failover | A 0.5 s stall of a shared hop: 74 to 86% on time over 7 s |
| No cancellation when the growth stops early | A fleet on modems at 1.55 times the capacity: telemetry 94.9 to 98.7% |
| Feedback must be 50 ms overdue before a path's share counts as moved | Refusals on the highway recording 593 to 354 |
| No failover bound for 5 s after 8 ms of jitter | Refusals after a failover to 40 ms grants 366 to 12 |
| A long outage weighs as much as a stall in a path's risk | Driven video on a flapping carrier 98.99 to 99.24%. Almost all of its misses were packets in flight on the dying path |

## Rules that were deleted

None of these changed a figure by more than its noise: losses as proof of a reduction's effect, a higher least delay in short buffers, the
extra jitter of the first 16 samples, the least traffic share for an onset, two conditions of a certain onset, the cap on a recurring
limit, and persistence because another path is limited.

These seemed as useless, and were not:

| Rule | Without it |
| --- | --- |
| An onset on a link that only seems full | No change on 120 random cases. But a latecomer on a 4 Mbit/s backhaul never yielded: control 94.2 against 97 to 99% |
| The tentative state | Weak LTE recording 94.7 to 94.2%; a 0.5 s stall of a shared hop 84 to 77% |
| A lower target in short buffers | 78% of sent datagrams on time instead of 96% |
| No drain far below the limit | Driven video 99.5 to 96.2% |
| The trigger at a peak of 44 ms | Jain 0.97 to 0.92 with 8 robots |
| Two reports as evidence of a shared queue | Keyframes on jittery links 99.68 to 99.54% |

## Failures and wrong guesses

- **Any spike in the last 10 s as a sign of an unstable path.** f9a909e met the targets in the simulator and missed them on real machines
  (driven video 94% behind a short buffer). There the robots idle before their traffic starts, and that common start is a spike. So the
  limits were tentative, and a second overshoot followed. With 1.5 s of idle time the simulator showed the same. Now a spike counts for 2.5 s, and
  for 1 s after a failover: 93.9 to 99.0%. Ignoring spikes after a failover cost the weak LTE recording 0.3 points (94.33 against 94.65%), since traffic moves often there.
- **Unfairness as a matter of constants.** Larger reductions, longer drains, another increase, no bound on the bytes in flight and a coupling exponent
  all left the index between 0.94 and 0.97. Comparing each path's limit with its rate showed the leak at once.
- **A rate limit instead of the bound at a full bottleneck.** It emptied the queue, so the gateway's reports stopped and the limit expired: control 78 to 83%.
- **A limit at the second increment**, instead of refusals: 1,875 to 3,128 refusals around a dip on modems.
- **A threshold on the projected round trip** (140 ms). A slow start's bursts give slopes of 0.7, so one robot in eight still started a limit.
- **Exponential growth by the clock.** It began before a long queue had drained: control after a severe drop 89 to 82%.
- **Faster or accelerating growth.** 120% per second after 0.6 s oscillated, and carried 63.8% where 68% fit. Acceleration gained under a point after a stall,
  because the measured rate lags.
- **Projecting the standing delay** gave a shorter queue, and a Jain index of 0.91 to 0.94.
- **A longer drain for senders that never saw an empty queue.** Those are the ones with the right base delay, so the index fell from 0.96 to 0.94.
- **Additive growth only while the limit is in use** gained nothing on a flapping carrier, and cost fairness.
- **Earlier reports and a lower noise margin after a failover** shortened the peak from 76 to 73 ms, and changed no target.

## What was not achieved

- Beside an upload that starts in a 75 ms buffer, 94% are on time over 10 s. 0.2.0 has 98%, because it removed each first limit with its queue,
  which caused a second outage in true overload. For the same reason, a 0.5 s stall of a shared hop leaves 86% over 7 s, against 90% (0c16164: 80%).
  A 300 ms dip to two thirds of the load leaves about 97.6%, no more than before (0c16164: 97.9%, 0.2.0: 97.4%).
- If the robots idle before their traffic, fewer of them learn that the backhaul is full. Control then has 94.7% over 4 s instead of 99.4%.
- With video alone and 16 robots, one seed in five has a Jain index of 0.85 to 0.95. The queue never empties, and the base delays differ by 10 ms.
  The frames' fixed phases are the likely cause.
- Robots that start together on a full 20 ms buffer at 2.5 times its capacity have 57% of their transmitted datagrams on time (0c16164: 52%).
- On a path whose delay wanders between 0 and 25 ms, a false limit can last for many seconds, because each fall passes for the effect of a reduction.
