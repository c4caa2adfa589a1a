# O7: a failover or a pause costs more at a busy gateway

## Found by

Earlier measurements: interruptions of up to 505 ms in a failover, 75 to 79% on time over 3 s around a pause of 400 ms, and 67 to 86% of control traffic
with 3,000 robots on one core.

## Cause

All three are a shortage of processor time. [Measurements](../../docs/measurements.md#failover) has the figures.

- With ample capacity, the simulated fleet's worst interruption is 304 ms, of which up to 33 are the interval of its frames. It reaches 824 ms as the survivor's capacity falls.
- With ample capacity, the pause costs only the datagrams that expire in it.
- With 4,000 control datagrams per second and capacities of 7,000, 5,500, 4,500 and 3,500 packets per second, the goodput was 4,440, 2,510, 1,860 and 940.
  So feedback and discarding take a nearly constant 2,600 to 3,000. Driven robots kept 99% in all but the last case, and 75% there.

## Attempts

After a pause, a worker reads expired packets for 100 to 300 ms. We tried to discard them, from 20 ms on, without decrypting them. These are the
percentages on time over 3 s in eight simulated cases, with 50 to 200 robots and 12 to 63% of the capacity in datagrams:

| Variant | Range | Mean |
| --- | --- | --- |
| Unchanged | 76 to 87 | 80 |
| Discard expired datagrams | 67 to 88 | 76 |
| Also feedback as old (four of the cases) | 70 to 84 | 77 |
| Both, and exclude those intervals from the capacity estimate ([patch](../patches/discard-expired-packets.patch)) | 77 to 88 | 82 |

Discards make the worker throttle its robots. The last variant gains two points on average and loses up to two in two cases, so it was not kept.
