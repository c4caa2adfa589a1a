# Control is late after a failover onto a full backhaul, or a fall of the capacity

## Found by

A model that tested timing. The bug is open, and [earlier attempts](C-attempts-that-failed.md) failed too.

## Symptom and cause

A robot bounds its bytes in flight only if the gateway has reported that its queue is shared. The gateway finds that mostly from the spike when all
robots start together. The queue of a backhaul that schedulers keep just full is about 5 ms, and one robot cannot tell it from jitter.

## Attempts

Simulated, 5 to 10 seeds, percent on time. The first two columns are control in the 2 s after the failover, with 12 gateways.
The last is all traffic after a failover between uncongested paths with 15 ms of jitter, for which 99% is promised.

| Rule | 40 robots | 80 robots that idle first | Jitter |
| --- | --- | --- | --- |
| Present | 87 | 87 | 99.96 |
| The robot's own sight of a queue suffices | 98.2 | | 60.0 |
| Only if it often exceeds 1.5 times the jitter | 90.5 | | 73.3 |
| 2.5 times | 86.9 | | 98.9 |
| One report instead of two | 91.6 | 88.3 | 99.95 |
| The gateway compares queues from 2 ms, and needs a twentieth of the common change | 92.3 | 94.7 | 99.1 |
| The same, with a correlation of 0.82 for such weak evidence | 92.2 | 90.5 | 99.96 |

The last row costs nothing in the simulator. It was not kept, because a real gateway's scheduling delays are common to its robots too, and no real run could check that.
With 80 robots that start together, 99.3% are on time.

After a fall to a third, 96.46% of control is on time over 5 s, against a goal of 97. Making every rise with a slope above 1 urgent gave 96.56%,
and a drain that is 44 ms longer 96.29%.

## Test

`SharedQueueTest.FailoverOntoFullBackhaulKeepsControlOnTime` and `OpenSenderIssueTest.ControlMissesAtMost150MillisecondsWhenCapacityFallsToThird` are expected to fail.
