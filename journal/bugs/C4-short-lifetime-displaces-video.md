# Control with a short lifetime displaced video

## Found by

A model that tested the [fix for a standby beside a good primary](N-standby-used-beside-good-primary.md).

## Symptom

With no fault, 40 to 73% of video was on time beside control with a lifetime of 50 to 60 ms that only a narrow standby met.

## Cause

Control overtook the primary's video, and ended the receiver's wait for it. Video could not follow onto the standby, because its queue budget
ignored the slack of control. A primary's jitter did not count in the choice.

## Fix

- The queue budget leaves an urgent datagram its slack, so all traffic may follow up to 75% of the standby's capacity instead of 30%.
- Heavy jitter counts as delay in that choice.
- `OvertakingGuard` predicts periodic urgent datagrams. A packet that the next one would overtake leaves just after it.

Simulated, 20 seeds; percent of video and of control on time:

| Control; standby | Before | After | Due to |
| --- | --- | --- | --- |
| 20/s; 1 Mbit/s | 51.8, 98.1 | 99.7, 100 | The guard |
| 20/s; 3 Mbit/s | 53.6, 99.6 | 100, 100 | The budget |
| 50/s; 5 Mbit/s | 1.1, 100 | 100, 100 | The budget |
| Irregular; 3 Mbit/s | 57.4, 99.7 | 100, 100 | The budget |
| 20/s; 10 Mbit/s, and 50 ms of jitter on the primary | 72.4, 100 | 100, 100 | The jitter term; 94.1 without it (6 seeds) |
| 20/s; 3 Mbit/s, as a second primary | 100, 79.0 | 100, 100 | The budget |

A model that tested this fix found two regressions with messages of 60 kB. They followed control onto a standby on which one packet used up its slack, which left 67% of control on time.
That slack must now cover two packets, which gives 100%. And messages with a lifetime of up to 300 ms waited for control until they were late. An exemption from both waits [never applied](N-rest-of-message-dropped.md), so the gain is from leaving time for the rest of a batch:
69% of them are on time on 8 seeds, as before the fix, instead of 35%.

## Still open

If the faster path is narrower than the video, the video is in flight on the slower one most of the time, and the order that all channels share
lets only one of the two arrive. The guard needs a predictable interval between control datagrams in which video can pass.

| With a faster path of 1 Mbit/s | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| Irregular control | 56.6, 99.3 | 56.7, 99.3 | 58.0, 100 |
| 50/s | 1.1, 99.3 | 1.1, 99.3 | 0.2, 100 |
| 50 ms of jitter on the primary | 45.3, 79.6 | 46.6, 79.7 | 77.9, 97.3 |
| Both paths are primary | 68.1, 84.8 | 98.6, 5.5 | 96.4, 81.8 |

## Test

`LifetimeMixTest.Video*` and `FaultlessPathTest.MessagesStayOffStandbyThatLeavesControlNoSlack`. The expected failure is `IrregularControlOnStandbyThatIsNarrowerThanVideoOvertakesNothing`.

## Cost

In the first row, the median and p99 latency are 69 and 105 ms instead of 57 and 74. In the next three, the standby carries all traffic.
