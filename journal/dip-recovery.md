# Recovery after a dip of a shared hop

This follows [overload-onset.md](overload-onset.md). Figures are simulated, with 10 to 80 robots, unless stated. "Before" is e2b9070, or
9e2005f in the single gains.

## The problem

A shared hop that lost capacity for 200 to 500 ms caused refusals for up to 3.5 s afterwards. On real machines such dips are common.

## Causes, from traces of single robots

- The limit is 0.88 of the capacity *during* the dip, and of a send rate that deferral has already lowered: 48 kB/s of 245.
- Its growth of 90% per second began after 400 ms, and only while the limit was below 1.4 times the measured rate. That rate lags by 400 ms,
  so the real growth was about 60% per second.
- A stall was recognized only in the samples after the first reduction, and only without a failover. But during a stall the traffic shares of
  two paths swing enough to pass for a failover. So most stalls started a lasting limit, often at the least rate.
- The drain of up to 400 ms continued after the queue had vanished.

## Options

| Change | Effect | Kept |
| --- | --- | --- |
| A stall is any rise steeper than 2.7 and than the moved traffic explains, from the first sample | 0.5 s stall: 87.0 to 91.7% on time | Yes |
| The drain ends with the queue | Deep dips gain 1 to 2 points. Second 500 ms of a drop to a third: 32 to 37% | Yes |
| Growth of `5 t²` per second, while the pacer is in use and the limit is below twice the measured rate | Deep dips gain another 1 to 6 points. The factor 2 costs up to 0.2, and bounds the growth behind one large batch | Yes |
| `4 t²` | Up to 0.5 points less after dips, and 0.4 to 0.8 more for control after a drop to a third | No |
| End the drain without the pacer's initial credit | Control after a drop to a third 90.7 instead of 91.2% (12 seeds; before: 91.2%) | No |
| A reduction starts from at least 0.8 of the previous overload rate, if that is below the limit | Guards against a limit that has grown far above its use. No gain was measured by itself | Yes |
| The bound at a full bottleneck also applies under a limit | Faster growth had cost control after such a failover 96.2 to 95.8% (100 seeds); 95.9 to 96.2% with this (60 seeds) | Yes |
| `8 t²` and `14 t²` | Up to 1 and 2 points more after dips, but control after a drop to a third falls from 91.5 to 90.1 and 85.5% | No |
| Growth with `t³` | Within a point of `t²` | No |
| End the limit after 400 ms of growth | A second overload: that control 87.7%, and a failover carries 58 instead of 67% | No |
| Reduce from the send rate before the rise | About 1 point after dips, but telemetry in lasting overload on modems 98.8 to 98.4% | No |
| Announce overload for 400 instead of 1,500 ms after the last queue | Under 0.1 points, although the announcements do start limits after a dip | No |
| Ignore reports of a shared queue for 5 s after a long queue | 14 of 2,260 refusals fewer, but control on a full backhaul 99.2 to 96.6% | No |

Undoing a reduction when the queue vanishes quickly was not built. In send time a delay cannot fall with a slope beyond -1, and the senders'
own deferral and drain already give about -0.85. The traces after dips showed -0.4 to -0.9. So only a higher rate shows that the capacity is back.

## Result

Means of seeds 211 to 214. Each cell has the share on time over the whole run, and the time from the dip's end until less than 1% is refused.

| Dip, and capacity as a share of the load | 0.2.0 | Before | After |
| --- | --- | --- | --- |
| Two modems, 300 ms, 0.7 | 99.1%, 2.0 s | 98.6%, 1.3 s | 98.8%, 1.0 s |
| Two modems, 200 ms, 0.35 | 96.7%, 2.9 s | 93.9%, 2.6 s | 96.0%, 1.2 s |
| Two modems, 400 ms, 0.4 | 88.7%, 3.2 s | 86.8%, 2.5 s | 90.7%, 1.3 s |
| Two modems, 500 ms, 0.14 | 90.2%, 0.4 s | 86.7%, 3.5 s | 91.6%, 0.3 s |
| One path, 300 ms, 0.6 | 96.9%, 0.1 s | 94.9%, 1.3 s | 95.7%, 0.9 s |
| One path, 500 ms, 0.27 | 90.8%, 0.3 s | 75.7%, 2.8 s | 84.3%, 1.2 s |
| Two paths, 300 ms, 0.4 | 89.3%, 3.2 s | 82.8%, 2.3 s | 88.9%, 1.1 s |
| The same for 400 ms, short buffer | 91.2%, 2.7 s | 85.6%, 2.0 s | 89.7%, 1.0 s |

## What was not achieved

- 0.2.0 is still better after a dip on one path, and after a shallow dip. It ended each first limit with its queue, which left 29% of control
  on time after a lasting drop to a third, against 91%. In the first row, half of the refusals fall within the dip.
- Beside an upload in a 75 ms buffer nothing changed: 96.3% against 98.3% in 0.2.0. Its refusals come within 0.5 s of the upload's start.
- After a dip on delay that wanders by 25 ms, 95.7% are on time (before: 95.5%, 0.2.0: 98.3%).
- From 5 s after a dip, its reports of a shared queue bound the bytes in flight on both paths, which refuses up to 1% in some intervals.
- Two regression tests depend on their seed, and each failed with some of the variants above. In copies of their scenarios,
  `SecondPathThroughSameBottleneckDoesNoHarm` misses its limit on 32 of 200 seeds before and 34 after, and
  `FailoverOntoFullBackhaulKeepsControlOnTime` has a mean of 96% before and after, against its limit of 98%.
  The kept variant is one of those with which both pass, so their passing is no evidence for it.
