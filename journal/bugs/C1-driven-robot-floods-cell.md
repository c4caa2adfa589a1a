# A driven robot flooded a busy cell or its own link

## Found by

Two models that tested timing and the library.

## Symptom

With 1.5 Mbit/s left for 2 Mbit/s of traffic, a takeover lowered the robot's control traffic from 99.8 to 35% on time, and its neighbours' as well.

## Cause

Weight 64 starts the limit at 8 times the rate in use, and multiplies its growth and the bytes in flight by 64. The robot was thus never limited, and relied on
other robots to drain the queue. Cross traffic, an own link and other driven robots do not.

## Fix

`DelayTarget::adapt_weight` lowers the weight in use while reductions leave a long queue, and raises it while they work. Simulated, 20 to 24 seeds, percent on time:

| Rule | Control on the busy cell | Driven video beside 18 robots that yield |
| --- | --- | --- |
| 0.3.0 | 36.4 | 99.6 |
| Weight 1 after one reduction that leaves a sample above 60 ms | 98.7 | 91.7 |
| The same by the standing delay, and a quarter if others have yielded before | 99.4 | 94.7 |
| **A quarter each time, and 1 only if deadlines are missed or the limit was in use** | 99.8 | 99.6 |

Robots that yield also let the queue reach 90 ms now and then, which the first two rules took for cross traffic. With four driven robots on one cell, control rose from 16 to 99.6%.

## Test

`DrivenOverloadTest` in `tests/regression/overload_test.cpp`.

## Cost

Where cross traffic takes 80% of a cell, little of the weight remains: 16% of the driven video is on time, against 12% of its neighbours'.

The robot's counter `sent` includes the takeover's own 18 messages per second. Divided by it, 13% of the transmitted datagrams seem to miss, whereas
their outcomes show 0.2%.
