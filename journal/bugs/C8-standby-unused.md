# A good standby stayed unused beside a bad primary

## Found by

A model that tested timing.

## Symptom

With the primary's uplink at half of the load, 62% was on time although the standby was idle.

## Cause

The scheduler removed a standby unless every other path was overdue or almost useless. Admission never saw it.

## Fix

Admission tries the standby before it refuses a batch, which keeps it usable for 4 s. A primary that is marked as lossy, or whose usual delay
does not fit the lifetime, no longer excludes it. Simulated, 20 seeds, percent on time:

| The primary has | Before | After |
| --- | --- | --- |
| 0.2, 1 and 1.7 Mbit/s for a load of 1.9 | 80.5, 63.2, 89.3 | 99.2, 99.9, 99.9 |
| A policer of 1 Mbit/s | 55.5 | 99.9 |
| 1.2, 3 and 30% loss | 98.9, 97.2, 80.0 | 99.7, 99.9, 99.9 |
| 130 ms of jitter | 45.6 | 99.9 |

With 1 s instead of 4, the slowest primary left 98.7%. Judging the primary by each datagram's risk of lateness alternated between the paths
at 118 ms of delay, and lost 0.8 points.

## Test

`tests/regression/path_failover_test.cpp`.

## Cost

A standby, also a metered one, carries more than the overflow: half of the traffic where the primary lacks 10%. Beside a good primary it carries 1%, as before.
