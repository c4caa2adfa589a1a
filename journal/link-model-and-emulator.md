# One link model for a parallel simulator and a real-time emulator

## Problem

The simulator needs about 55 million packets in 3 minutes, and the emulator 480,000 to 810,000
packets/s. Neither fits one thread, yet a shared backhaul has to remain one queue, and a seed has to
repeat on machines with different core counts.

## Options

| Option | Result |
| --- | --- |
| A discrete event per stage (enqueue, dequeue, arrival), with events that mutate links | Not built. At least three queue operations per packet, and a failure has to search for packets in flight |
| One independent network per group of robots that share nothing | Not built. A fleet-wide backhaul makes the whole fleet one group, and that is the case that matters |
| Expand all events into per-link schedules in advance, and compute each packet's future | Chosen |

With known schedules, a queue is one number: the time at which it becomes idle. Departure integrates
the rate over future events and trace rows, and "was it in flight during a failure" is an interval
lookup. A packet is queued once for its arrival, plus once per bottleneck, where order across robots
matters. The cost: a packet sent before the start of traffic is known does not see an event at 0 s.

The delay stage follows the bottlenecks, so the smallest one-way delay is a safe lookahead, and the
simulator advances in windows of that length. Every stage of every link has its own random stream,
and ties are ordered by link and serial number. A test compares 1, 2 and 3 shards byte for byte.

## Measurements

A throwaway load generator with bare sockets and no protocol, on a 32-vCPU AMD EPYC guest that other
jobs were also using. Identical runs differed by up to 50%.

| Link model alone, 3,000 robots, one thread | CPU ns per packet, three alternating runs |
| --- | --- |
| First version | 1301, 1012, 1191 |
| NAT skips its schedule on links that cannot expire | 1148, 869, 728 |

I expected the arrival queue to dominate. The profile gave it about 15%; 45% was in the two functions
that first touch a link's parameters, presumably cache misses. Sharing equal parameters between links
is the next step if this ever matters.

| Emulator, one shared backhaul | Workers | Cores used | Packets over 5 ms late |
| --- | --- | --- | --- |
| 800 robots, 480,000 packets/s | 5 | 4.9 | 64% |
| The same | 10 | 6.4 | 0.01% |
| 3,000 robots, 810,000 packets/s | 15 | 10.4 | 40%; the generator fell behind too |

My first guess of 100,000 packets/s per worker was the saturation point, so the advice is half that.
88% of the profile (generator included) is in the kernel, with no function above 5%.

- Receives use recvmmsg. Sends do not use sendmmsg: every uplink packet leaves from its own NAT
  socket, and the cost is the loopback stack, not the system call.
- Spinning before blocking on the bottleneck's mutex showed no consistent difference, but those runs
  were all starved of CPU. It was not kept.

## Overlapping events

Restoring the previous value at the end of an event is wrong when events overlap: with A from 5 to
15 s and B from 10 to 20 s, the end of B restores A's value forever. Spread makes such overlaps
common. A key now has the value of the active event that started last, which is the same for disjoint
and nested events.
