# Gateway CPU: ticks, the kernel's send path, cache misses and overload

This is the work for 0.1.0. [Cost per datagram](datagram-cost.md) continues it with the rebuilt sender, and [shared threads](shared-threads.md) changes the ticks.

The aim was 1.3 times the CPU of a bare receive, AEAD and send loop, with under 2 ms of added latency
at p99. The median ratio is 1.43 with the default profile and 1.5 to 1.7 with `economy`, so that aim
is missed. The capacity aims (250 and 600 robots per core) are met.

Unless noted, each variant differs from the others by one change, the variants ran alternately on an
otherwise idle 32-vCPU virtual machine, and a cell is the median (range) of six runs in CPU µs per
datagram. Identical runs differ by up to 40%, so overlapping ranges mean no measured difference.

## Waking per packet, or per tick

| Load | Wake per packet | 0.5 ms tick | 1 ms tick |
| --- | --- | --- | --- |
| 250 `economy` | 10.6 (9.8 to 12.0) | | 5.0 (4.6 to 5.7) |
| its p99 latency, ms | 0.25 (0.22 to 0.34) | | 1.3 (1.3 to 1.4) |
| 500 `economy` | | 4.6 (4.2 to 5.4) | 4.8 (4.1 to 5.6) |
| its p99 latency, ms | | 0.9 (0.9 to 1.2) | 1.9 (1.6 to 1.9) |
| 200 `resilient` | | 14.8 (11.8 to 15.8) | 13.1 (12.2 to 15.5) |
| its p99 latency, ms | | 1.4 (1.2 to 24) | 1.9 (1.7 to 2.4) |

A tick halves the CPU time, and is the only large gain. Above 4,000 packets/s the driver removes its
sockets from epoll and reads them on a timer; below 2,000 it wakes per packet again. We chose 0.5 ms
for the latency. We first read this table as "0.5 ms is free". The later comparison with the
`baseline` tag, which ticks at 1 ms, showed 10 to 20% more CPU at partial load, and its repetition
between 4% less and 7% more. A saturated worker
never waits for a tick, so we expect the same capacity, but did not measure that.

## The kernel's send path

`benchmarks/send_path`, ns per packet on loopback, three runs:

| Method | CPU | Verdict |
| --- | --- | --- |
| Feedback, `sendto` | 3,743 (3,605 to 3,844) | |
| Feedback, `sendmmsg` of 64 | 3,115 (3,063 to 3,324) | Used: 17% less |
| The same with `IP_PKTINFO` | 3,237 (3,179 to 3,632) | Only on wildcard sockets |
| Feedback, one connected socket per subflow | 3,231 (3,183 to 3,306) | The cached route gains what the lost batching costs |
| Frame of 8 slices, `sendmmsg` | 3,222 (3,194 to 3,426) | Used |
| Frame of 8 slices, `UDP_SEGMENT` | 960 (955 to 1,057) | Not used |

Segmentation needs consecutive packets of one size to one address. A gateway's feedback never has
them. A robot at 200 datagrams/s would save 0.05% of a core.

## Cache misses in the core

On a busy machine, perf put 47% of an `economy` gateway's time in our code, spread over the functions
that first touch a connection's state. The driver now announces each packet two packets ahead: the
core prefetches the session, and one packet later the key, subflows and queues that it points to.

| Load | Without | With |
| --- | --- | --- |
| 3,000 robots, 6 workers | 6.53 (6.40 to 6.70) | 6.03 (5.79 to 6.14) |
| 800 `economy` | 4.9 (4.3 to 5.2) | 4.7 (3.8 to 5.5) |
| 500 `economy` | 4.6 (4.1 to 6.0) | 4.8 (4.1 to 5.6) |
| 400 `economy`, busy machine, three runs | 8.6 (8.3 to 9.1) | 7.5 (5.9 to 7.7) |

It gains 8% on the whole fleet, and nothing measurable with one worker on an idle machine, where the
state stays in L3. The busy machine had made us expect 18%. Tried and dropped:

| Change | Without | With |
| --- | --- | --- |
| Huge pages for the heap (400 `economy`, busy machine, three runs) | 8.6 (8.4 to 9.4) | 8.6 (8.5 to 8.7) |
| 64 packets per pass instead of 512 (3,000 robots) | 6.03 (5.79 to 6.14) | 5.93 (5.73 to 6.03) |
| No transmit poll after a delivery (3,000 robots) | 6.03 (5.79 to 6.14) | 5.87 (5.68 to 6.14) |

The profile at 700 `economy` robots is now flat: kernel 47%, decryption 11%, clock readings 3%, and no
function of ours above 2.2%. Getting to 1.3 would need less state per packet, not a faster function.

## Overload

A worker with too little CPU delivered as little as 17% on time. Its 8 MiB receive buffer stayed full,
so packets were near their deadline when read, and kernel timestamps hid that queue from congestion
control. On-time ratio:

| Load | Neither | Drop old packets | Report the wait | Both (chosen) |
| --- | --- | --- | --- | --- |
| 1,400 `economy` | 0.30 (0.17 to 0.56) | 0.40 (0.33 to 0.54) | | |
| 1,300 `economy`, three runs | | 0.69 (0.56 to 0.77) | 0.74 (0.63 to 0.83) | 0.74 (0.67 to 0.91) |
| 600 `resilient`, three runs | | 0.45 (0.42 to 0.56) | 0.45 (0.42 to 0.61) | 0.59 (0.34 to 0.77) |
| 600 `economy` through the daemon, three runs | | 0.87 (0.78 to 0.90) | 0.93 (0.85 to 0.99) | 0.95 (0.79 to 1.00) |

"Drop" discards packets that waited over 40 ms, once the socket has not been empty for 200 ms.
"Report" counts the wait beyond 15 ms as path delay; it changed the on-time ratio by 0.1 points or
less when we paused a gateway for 70 or 200 ms. The medians improve but the ranges overlap, and an
overloaded worker can still deliver less than its capacity.

## Link-time optimization

`CMAKE_INTERPROCEDURAL_OPTIMIZATION` made no measurable difference, and stays off. Cores, three runs;
the optimized build also had the ipsec-mb change below:

| Load | Without | With |
| --- | --- | --- |
| 3,000 robots, 6 workers | 3.39 (3.22 to 3.67) | 3.46 (3.08 to 3.49) |
| 250 `resilient` | 0.59 (0.58 to 0.66) | 0.63 (0.61 to 0.64) |

## The robot daemon

Its resident set is mostly shared code pages. In a test program, the growth from start to the first
encrypted packets was, in one run each:

| ipsec-mb | Shared library | Static library |
| --- | --- | --- |
| Through `init_mb_mgr_auto` | 3.6 MiB | 4.4 MiB |
| AES-GCM functions called directly | 0.4 MiB (chosen) | 0.3 MiB |

The direct calls took the daemon from 13.9 MiB (13.9 to 13.9) to 12.3 (12.3 to 12.5) in three runs, so
the aim of 12 is still missed. libcrypto is now the largest part, at 3.5 MiB. `--gc-sections` and a
separate robot executable were not tried.

Its CPU time is wake-ups, 580 per second, so it rose from 1.8% to between 2.8 and 5.5% on a machine
with more threads than cores.
