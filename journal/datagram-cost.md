# Cost per datagram with the rebuilt sender

The sender's rebuild cut feedback from 1.59 to about 0.2 packets per datagram. That halved a gateway's CPU time. The
changes below added little that we could measure, and all four aims are missed.

| Aim | Result |
| --- | --- |
| 0.4 of 0.1.0's CPU time | 0.49, from 6.8 and 13.9 µs; 0.54 in an earlier series on a busier host |
| 1,000 robots per core | 840 (822 to 920) |
| 1.3 times the bare loop | 1.54 (1.46 to 1.57); 1.67 in the earlier series |
| 3,000 robots through UDP channels on 5 cores | 8.7 cores, and 5.6 in frames of 7. Five workers had 44 to 58% on time |

## Where the time goes

perf on a busy machine, without hardware counters, with 250 robots:

| Share of CPU time | Library | Daemon with a UDP channel |
| --- | --- | --- |
| Kernel, in all | 56% | 63% |
| Sending to the application | | 38% |
| Sending feedback | 24% | 11% |
| Receiving | 19% | 11% |
| Decryption | 4% | 2% |
| Receipts, their settlement, and all allocation | | 3.4% |
| sock_diag queries | | 1.3% |
| Coding of transfer options, with their 808-byte structure | | 0.5% |
| Statistics and event sampling | | 0.4% |
| Rebalancing and load control | | 0.2% |

We had suspected the last five rows, and left them alone. The rest is cache misses, in no function above 4%. At these
shares the kernel alone takes about 5 cores for 3,000 robots on UDP channels: each robot has its own source address and
so its own socket, which rules out `sendmmsg`. Only holding datagrams back could merge more sends, and we did not
want that delay. A local client avoids these calls, and needs 6.1 cores.

## Each change by itself

One build with a switch per change, on an idle machine, 250 robots, µs per datagram, median (range) of three runs.
**Every range overlaps the first**, so no change has a measured gain at this load. The noise is about 10%.

| Variant | CPU |
| --- | --- |
| All changes | 7.0 (6.6 to 7.7) |
| None of them | 7.0 (6.6 to 7.3) |
| Three clocks per reading of the host time, instead of one and a coarse one | 6.8 (6.6 to 7.5) |
| No `UDP_SEGMENT`, and so no `UDP_GRO` | 6.9 (6.4 to 7.0) |
| The sender and prober polled after every datagram | 7.5 (6.1 to 8.0) |
| Prefetching the whole session and paths | 6.2 (6.1 to 7.2) |
| Two eventfd calls per tick | 6.7 (6.6 to 7.9) |
| A tick of 1 ms (not kept) | 6.9 (5.3 to 8.1) |

They were kept for their joint effect at saturation, where we did not separate them. On-time ratios:

| Load | None | All | All, with 2,048 packets per pass instead of 512 |
| --- | --- | --- | --- |
| Library, 1,000 robots, 1 worker | 0.82 (0.72 to 0.93) | 0.996 (0.86 to 0.999) | 0.89 (0.84 to 0.89) |
| Daemon, 3,000 robots, 8 workers | 0.78 (0.76 to 0.81) | 0.96 (0.88 to 0.96) | 0.99 (0.97 to 1.00) |

On a busier host, the library row with all changes gave 0.80 (0.79 to 0.92). The daemon has one more change. Its batcher
sorted round-robin deliveries by peer, and flushed at 128 peers, so it merged least when the worker was furthest
behind. A session now gets a turn of 16 datagrams, and the sorting is gone.

In the profiles, clock readings fell from 2.4% to 1.0% of the daemon, and the transmit poll from 8% to under 3% of the
library. `std::ranges::copy` from const bytes, which GCC 12 does not turn into `memmove`, was 2% of the daemon.

Tried and dropped:

- Longer passes help the daemon, whose sends then merge, but appear to cost the library its cache.
- With 750 robots on a busy machine, against 5.9 (5.7 to 6.1): 64 packets per pass gave 5.6 (5.5 to 6.1), and huge
  pages for the heap 5.8 (5.8 to 6.1).
- We expected the 1 ms tick to save over 1 µs, because 1,000 robots cost 4.9 µs and 250 cost 7.

## Offloads and the link rate estimate

The sender takes a link's rate from arrival spacing, and a merged burst has one timestamp. `UDP_GRO` should do no harm:
a card merges only packets of one poll, whose software timestamps are nearly equal anyway. We had no card to confirm it.
A merged message is steered by its first packet, which is right because all of a robot's connections to one gateway key
have one steering byte.

`UDP_SEGMENT` is the hazard, because a shaper can release the message whole. Three rules contain it:

- Only a link measured above 100 Mbit/s, in many pairs and within 500 ms, gets merged bursts.
- The first packet of a burst goes alone. The gap behind it still shows a shaper, so the estimate cannot confirm itself.
- Only Data packets merge, so that an MTU probe always meets the real limit.

Check: one robot sent 4 Mbit/s in frames of 14 over loopback, and htb began to shape it after 2 s of merged bursts.

| Shaper | On time without offloads | With |
| --- | --- | --- |
| 8 Mbit/s | 100%, median 10.8 ms | 100%, median 10.8 ms |
| 3 Mbit/s | 23% (17 to 26) | 20% (19 to 22) |

The second row is poor either way, since 70% would fit. [Performance](../docs/measurements.md#bursts) has the figures
between machines: the sender saves a third, and the receiver nothing.

## The robot

The robot daemon rose from 1.6% (1.4 to 2.0) of a core to 2.2% (2.0 to 2.4), although it woke 455 times per second
instead of 580. Its profile is a quarter context switches, and otherwise flat. It now sets its timer about 165 times per
second, which is costly in a virtual machine, but we did not isolate the cause.

## What remains after 449e8c0

Prototypes on 449e8c0, with 250 robots on one worker. One gateway alternated between variants every 100 ms, because
separate runs varied by up to 70%. Cells are CPU ratios, as the median (range) of three runs.

| Option | Interface | Ratio | Decision |
| --- | --- | --- | --- |
| Write to clients every 2 ms | 8 clients | 0.83 (0.80 to 0.84) | Built |
| A tick of 2 ms instead of 0.5 | Library | 0.91 (0.86 to 0.96); with 64 packets per pass 0.87, but 0.98 over veth | Not built: it doubles the median latency, and high priority would need a second socket |
| One socket with `UDP_SEGMENT` across robots | UDP channel | 0.81 (0.76 to 0.81) | Not built: applications would need a header, and a local client costs the same |
| One socket with `sendmmsg` | UDP channel | 0.99 (0.99 to 1.00) | No gain |
| A shared-memory ring | 8 clients | 0.96 (0.92 to 0.97) | Too small |
| io_uring to receive; to send | Library; UDP channel | 1.06 (1.00 to 1.08); 1.02 (0.99 to 1.02) | No gain |
| PGO and LTO | Library | 0.97 (0.95 to 1.00) | Too small |
| Prefetching the whole batch; whole sessions | Library | 1.06 (0.97 to 1.10); 1.01 (1.00 to 1.10) | No gain. Without any prefetching: 1.25 |
| AF_PACKET; AF_XDP in copy mode | A bare loop over veth | 0.81 to 0.99; 0.56 to 0.74 | Not built: 1 to 2 cores per fleet, for privileges and an own IP layer that bypasses netfilter |

851056d against 449e8c0, in three alternating runs of `mpdgram bench load`, in µs per datagram:

| Interface, robots | Gateway | In 449e8c0 | Robot | In 449e8c0 |
| --- | --- | --- | --- | --- |
| `cpp`, 250 | 6.7 (6.5 to 9.7) | 7.1 (6.1 to 7.3) | 22.9 (22.4 to 26.7) | 22.1 (20.4 to 22.6) |
| `gateway-client`, 250 | 8.2 (8.1 to 8.4) | 8.9 (8.0 to 9.6) | 26.0 (22.9 to 26.6) | 23.2 (22.2 to 29.6) |
| `gateway-daemon`, 250 | 15.0 (14.8 to 16.3) | 14.5 (13.0 to 15.0) | 25.3 (25.2 to 25.4) | 22.6 (20.3 to 28.0) |
| `c`, 1 | 15.7 (14.9 to 17.6) | 15.5 (12.9 to 16.1) | 14.2 (13.9 to 16.7) | 14.4 (13.7 to 16.3) |
| `local-client`, 1 | 23.2 (21.5 to 25.8) | 26.7 (23.1 to 28.7) | 48.9 (47.6 to 51.2) | 48.8 (43.3 to 51.1) |
| `udp-channel`, 1 | 31.8 (29.1 to 34.2) | 29.5 (28.2 to 30.4) | 31.0 (26.6 to 38.1) | 29.0 (27.2 to 32.1) |

All ranges overlap. The medians of the gateway's UDP channels were 3 to 13% higher in this series and in an earlier one.

## The robot's cold cache

After the path model and the acknowledgement timeout had grown, the robot cost 10 to 17% more than in 449e8c0. Its profile
showed cache misses in the send queue, the estimates and the gateway list, and a hash lookup at every flush. Two builds
ran at the same time on one machine with 8 cores and 150 robots each, and swapped cores between runs:

| Build | Robot's CPU time over 449e8c0's |
| --- | --- |
| Before | 1.11 (1.10 to 1.17) |
| No lookup, and prefetching the session, its paths and its queue at each input | 1.04 (1.02 to 1.06) |
| Also the payload buffer, the scheduler and the membership | 1.00 (0.95 to 1.04) |

One robot at 5,000 datagrams/s has a warm cache, and was at 1.09 (1.04 to 1.13). Prefetching only after 400 µs without
input gave 1.05 (1.02 to 1.09). **Missed:** on a faster machine the robot is still 7 to 15% above 449e8c0
([figures](../docs/measurements.md#cost)), and the gain of prefetching there was not measured by itself.

## The gateway's cold cache

At b9a9d56, four alternating runs put the gateway 2 to 14% above 449e8c0 on five of six interfaces, within overlapping ranges. Packet
counts were equal, and user space was 12% higher in the profile. c64ff24 prefetches only the path on which a datagram arrives and the
move intent, and runs no delay controller on a path that has carried no datagram. These were not measured singly: the time of the same
AES code varied by 20% between runs. With both builds running at once on the same cores, the ratio to 449e8c0 was then 0.96 to 1.03
for the library with 125 robots, 0.98 to 1.00 for UDP channels with 100, and 0.97 to 1.04 for one robot. A longer tick would gain more, for latency.
