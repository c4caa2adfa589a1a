# The local queue as an input of the path model

## The problem

On recorded LTE uplinks, most misses are datagrams that were sent into a dip during its first round trip. About 60 variants of
the scheduler had gained nothing there, because no feedback can arrive sooner. The queue in the modem or qdisc grows at once.

## What was tried

A triple is the percentage of datagrams in incomplete batches, of control datagrams missed, and of transmitted datagrams missed.
"Random" is 20 simulated scenarios on pairs and triples of the public rate traces, and "weak" is 12 robots on two weak ones. The
robot reads the queue at each wake-up unless stated. The drain rate is measured while the queue is not empty.

| Use of the queue | Random | Weak |
| --- | --- | --- |
| None | 8.72/1.65/1.67 | 7.09/4.27/3.17 |
| It raises only the predicted delay, which the scheduler reads | 7.88/1.11/1.20 | 5.88/2.80/2.06 |
| **It raises the backlog, which admission and pacing read too** | 7.47/0.81/0.68 | 5.07/1.55/0.80 |
| It replaces the backlog | 7.27/0.74/0.68 | 4.73/1.62/0.81 |
| It replaces the backlog and the predicted delay | 7.03/0.72/0.70 | 4.84/1.43/0.82 |
| It replaces the backlog, at the greater of the drain rate and the link rate | 7.41/0.89/0.89 | 4.92/1.81/1.22 |
| It replaces the backlog, and the drain rate bounds the packet's link time | 7.46/0.78/0.66 | 4.99/1.47/0.77 |
| The chosen one, with a report every 5 ms | 7.76/0.84/0.73 | 5.25/1.67/0.86 |
| The same, every 20 ms | 7.69/0.87/0.80 | 5.55/1.84/1.04 |

A memory of 15, 30 or 60 ms for the drain rate made no difference. Replacing the model's backlog gains another 0.3 points, but is wrong
whenever the bottleneck lies beyond the reported queue, and the kernel's count is then always 0. So the queue only raises delays.

## The kernel's count

`SIOCOUTQ` counts buffer memory, not bytes. Behind `tbf` on a veth device, a packet takes 832 bytes with a payload of up to 190, 1,280 with
200 to 640, and 2,304 from 660. A GSO message of 16 x 1,300 bytes takes 21,632, but 34,112 if `tbf` splits it, and 8 x 300 takes 3,232 or 9,056.

| Conversion | Estimate / IP bytes |
| --- | --- |
| A constant 1,300 / 2,304, as at first | 3.7 for payloads of 100 bytes, 2.2 for 300, 0.98 for 1,300, and 0.57 with GSO |
| The sizes of the latest packets, with a model of GSO messages (not built) | Up to 2.8 times too high if the qdisc splits them, which the socket cannot see |
| Chosen: the sizes of the latest packets, and no GSO on such a path | 1.00 for the sizes above |

Other kernels have a smallest buffer of another size, and other devices another headroom, which shifts the two thresholds by some bytes.
With the constant, real daemons behind `tbf` with dips missed 0.5, 0.4 and 1.0%, against 1.8, 2.1 and 3.8% without the count.

It is off by default. A driver may keep a buffer long after it has sent the packet, and the link would then look stalled. No real
modem was available to test that, and the call costs processor time on robots that gain nothing.
