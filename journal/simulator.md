# The simulator's execution model

## Problem

The goals were 3,000 robots for 30 s (18 million datagrams) in under 3 minutes, and 30,000 robots on
120 gateways with linear time and memory, on the real core with real encryption. A datagram costs
about 7 us of simulation with 10 robots and about 20 us with 250, because each also causes about two
feedback packets and the state no longer fits the cache. One thread would need about 6 minutes.

All figures are from 32 virtual AMD EPYC cores shared with other jobs. The load average was between
35 and 440, so wall times say little, and the CPU time of one binary varied by about 20% either way.

## Choice

Conservative windows as long as the smallest one-way delay. No packet arrives in the window in which
it was sent, so each host runs through a whole window by itself, on any thread, without a global event
queue. Every random draw is keyed by its link or process, so the report does not depend on the thread
count, and a test compares 1 thread with 3. A global event queue was not built, so the gain from
running host by host is not measured.

Histories are LEB128 streams per (process, robot). The checker decodes one robot at a time, so its
working memory does not grow with the fleet, and robots are checked in parallel.

| Run | Threads | Load | Wall | CPU | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 3,000 robots, 30 s, 15 ms windows | 24 | 46 | 45 s | 361 s | 865 MiB |
| 3,000 robots, 30 s, 8 ms windows (Wi-Fi, keyframes), niced | 24 | 81 | 164 s | 510 s | 939 MiB |
| 3,000 robots on 12 gateways, 5 s, niced | 12 | 216 | 121 s | 83 s | 402 MiB |
| 30,000 robots on 120 gateways, 5 s, niced | 12 | 148 to 440 | 454 s | 1,047 s | 5,114 MiB |
| 30,000 robots on 120 gateways, 30 s, niced | 32 | 70 to 110 | 812 s | 4,200 s | 9,435 MiB |

Ten times the fleet costs 11.6 times the CPU and 10.9 times the memory over 30 s, and 12.6 and 12.7
times over 5 s. Part of the excess
matches the terms in robots x gateways, which do not grow with the duration: each robot validates
every gateway's key with one X25519 operation (about 200 s, extrapolated from a profile of 5,000
robots), and each gateway lists every robot.

## Tried without a useful gain

The profile is flat: no function has over 4.5%, and the top ones stall on memory.

| Change | User time of 250 robots for 8 s, three rounds | Result |
| --- | --- | --- |
| None | 6.5, 6.3, 8.9 s | |
| Prefetch the next arrival's bytes | 7.5, 7.3, 7.7 s | The parser's share fell from 3.7% to 1.3%, which is within the noise. Not kept |
| That, and huge pages for the heap | 5.7, 7.4, 7.9 s | Within the noise. Not kept |

With the machine oversubscribed, the 5 s run took more wall time than CPU time, because each barrier
waits for the scheduler. The simulator's own barrier now runs once per simulated second instead of once
per window, which leaves the network's two or three. The load changed too fast to measure the gain.

## Limits

A gateway runs on one thread and is about half of the work, so a scenario with one gateway gains at
most a factor of two. Windows shrink with the smallest delay anywhere in the scenario, down to 0.1 ms.
