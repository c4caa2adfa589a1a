# The protocol's instructions and cache misses per datagram

At fbda4e4f the protocol took half of the library's time at a gateway. The aims were half of its instructions, 0.75 of the
library's CPU time with 250 robots, and 0.5 with 3,000 robots at 5 datagrams/s. **All three are missed.** The instructions fell to
0.66 to 0.71, the library's time to 0.73 in one series and 0.86 in another, and the slow robots' time to 0.78. No change alters behaviour.

## Method

`benchmarks/protocol_cost` (built with `MPDGRAM_BUILD_COMPARISONS`) runs a fleet in virtual time, and records the inputs of one
endpoint. It then replays only that endpoint under callgrind, with a 256 KiB cache and without the AEAD library. The counts repeat
on a busy host. The same source compiles against fbda4e4f. About 50 instructions and 12 misses in each row are the benchmark's
loop and the copy of the payload.

| Workload | Packets in, out | Instructions: fbda4e4f | b499523e | Ratio | Data misses: fbda4e4f | b499523e |
| --- | --- | --- | --- | --- | --- | --- |
| `loopback`: 250 robots at 200/s | 1.18, 0.17 | 6,411 | 4,247 | 0.66 | 83 | 67 |
| `cellular`: with 15 and 35 ms, jitter and loss | 1.33, 0.25 | 7,494 | 5,264 | 0.70 | 94 | 81 |
| `queued`: behind a common queue | 1.32, 0.25 | 7,517 | 5,308 | 0.71 | 108 | 84 |
| `busy`: 3,000 robots at 200/s, 400 bytes | 1.33, 0.25 | 7,230 | 5,019 | 0.69 | 135 | 110 |
| `parked`: 3,000 robots at 5/s | 1.29, 1.26 | 16,671 | 13,678 | 0.82 | 245 | 222 |
| `robot`: one at 200/s | 0.25, 1.33 | 27,751 | 22,646 | 0.82 | | |
| `video`: one at 3,000/s | 0.04, 1.02 | 20,268 | 16,139 | 0.80 | | |

Features had raised `loopback` to 6,792 instructions and 91 misses before this work, and `robot` to 29,741. The `robot` row also
contains about 800 instructions of gain from other changes of that period.

The simulator's reports were equal byte for byte before and after each commit, in 18 scenarios. They were also equal with and
without the steady state (below) in 250 scenarios from `mpdgram search --print`, of all four kinds.

## Each change by itself

No function had over 4% of the instructions. A datagram made about 80 calls, each with 25 to 30 instructions of prologue and
epilogue. The gains are the differences in the functions that a change touched, for `loopback`, and not separate builds.

| Change | Gain |
| --- | --- |
| A steady session, without a move, control message or timer of its own, checks only its reachability. A poll that can find nothing builds no packet, and a read that changes no timer causes no poll | 1,120 |
| A prefetch costs one instruction per line instead of three. It peeks at three fields instead of parsing, and a cache of 64 lookups serves the later calls for the packet | 440 |
| The codec loads whole fields, and recognizes the usual options of a Data packet without a loop. Routes compare without `memcmp`. `gnu::flatten` joins a module's calls for a packet, and `gnu::noinline` keeps the rare ones out | 440 |
| An in-order datagram skips the reorder buffer's waits. The receiver derives gaps from its ledger, and `receive` skips the list of unsettled ranges | 310 |
| The link's rate is computed once per arrival | 90 |
| The search for a shared queue ends when its result is certain (`queued`) | 120, and 12 misses |
| A robot no longer estimates each offer's flush time, which only a gateway reads (`robot`) | 3,400 |
| Timers in one array, instead of Boost's heap of list nodes, with the same order of ties | Not measured singly |
| A subflow's hot members are adjacent, and only the used lines of a key are prefetched | Not measured singly |

The simulator's time for 40 robots fell from 1.97 s (1.96 to 2.02) to 1.82 (1.78 to 1.86), across all changes of that period.

## Where the time goes

`mpdgram bench load --interface cpp`, on an idle 32-vCPU virtual machine, in µs of the gateway's CPU time per datagram, as the
median (range) of alternating runs. Every datagram was on time.

| Load, on one worker | fbda4e4f | cfad65f4 | Ratio | Before these changes (5700a988) | After (cfad65f4) |
| --- | --- | --- | --- | --- | --- |
| 250 robots at 200/s | 7.1 (6.5 to 7.3) | 5.15 (5.05 to 5.54) | 0.73 | 5.35 (5.27 to 5.60) | 4.74 (4.56 to 5.16) |
| 3,000 robots at 5/s | 29.7 (28.5 to 30.9) | 23.4 (21.6 to 24.5) | 0.79 | 22.9 (22.4 to 24.7) | 22.2 (21.0 to 22.4) |

The last two columns are a second series. So this work gave 0.89 and 0.97, and the runtime's changes, with their longer tick, gave more. That tick
also raised the second row's p99 latency from 3.2 to 6.2 ms; the first row's is the sender's hold, of 26 to 27 ms. The robots'
time did not fall measurably: their core is 4 of 25 to 30 µs when its cache is warm.

A later series of three runs, at e095477f, met a faster fbda4e4f. Both series together give 0.79 for 250 robots.

| Load | fbda4e4f | e095477f | Ratio | Median and p99 latency in ms, before; after |
| --- | --- | --- | --- | --- |
| 250 robots at 200/s, one worker | 6.17 (6.13 to 6.66) | 5.33 (5.23 to 5.36) | 0.86 | 2.5, 25.7; 3.7, 26.8 |
| 3,000 robots at 5/s, one worker | 29.7 (29.7 to 30.2) | 23.0 (20.8 to 23.5) | 0.77 | 0.8, 3.5; 2.6, 6.3 |
| 3,000 robots at 200/s, six workers | 7.09 (7.02 to 7.11) | 6.05 (5.93 to 6.10) | 0.85 | 5.4, 27.2; 5.4, 27.4 |

The last row is 3.6 cores instead of 4.3. One of its runs at e095477f had 99.95% on time, for a cause that we did not find, and all others 100%.

In the replay of 3,000 robots at 200/s, with the AEAD, the core took 1.8 µs per datagram (1.7 to 2.3) against
2.5 (2.3 to 2.8) at fbda4e4f, in five alternating runs on a busy host. With 250 robots it took 0.85 (0.81 to 0.98) against 1.09 (1.09 to 1.44).

The worker computes or is idle, and never waits for the disk. The 22 µs of a slow robot's datagram, by perf:

| Part | µs | Limit | How the limit was counted |
| --- | --- | --- | --- |
| Kernel: 1.4 packets received and 1.3 sent, with the wake-ups of their receivers on loopback | 11.5 | 8.5 | The same, with one packet each way |
| Core and runtime | 9.3 | 3.3 | The replay, whose cache no kernel and no sleep disturbs |
| AEAD and libc | 1.1 | 1.1 | |

## What stands in the way

- **Slow robots.** The aim is 14.9 µs, of which the kernel alone takes 11.5. Each datagram has its own acknowledgement, which is the
  robot's evidence for its path and its gateway. Fewer would slow a failover, so we did not try that. The core waits for memory:
  each datagram visits 27 KiB of cold state twice, at its arrival and at its acknowledgement. The benchmark has one gateway, and
  so no pings. The answer to one takes 470 instructions, but its two packets cost the kernel about as much as a datagram and its acknowledgement.
- **Instructions.** Of the 4,247, an estimated 1,300 belong to feedback in either direction, and the rest is spread over estimators, checks
  and counters, with no source line above 30. Halving needs fewer estimators or less feedback, and so other behaviour.

| Tried | Result | Decision |
| --- | --- | --- |
| LTO | 0.94 of the instructions | Only with PGO |
| PGO and LTO, trained on another replay | 3,651 in `loopback` and 4,464 in `cellular`: 0.57 and 0.60 of fbda4e4f | For the package |
| A gateway that sends no datagrams tracks only its probes ([patch](patches/untracked-feedback.patch)) | 3,998 in `loopback`, 11,667 in `parked` | Not kept: a first command would meet estimates from one sample per second. Its behaviour was not tested |
| Timeouts in three stages of prefetching ([patch](patches/timeout-pipeline.patch)) | 0.98 of the replay's time in `parked` | Too small |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) with 3,000 robots | 0.81 of the replay's time. On sockets 21.5 µs (20.2 to 21.8) against 22.2, and 20.7 (19.8 to 20.8) with one arena | Too small for a default |

Decrypting into the reorder buffer would save the copy, about 150 instructions and 1% of the time. It was not built.

We had expected the time to follow the instructions. It follows the cache lines: the two prefetch functions are the largest
ones in the profile, with 9% of a worker's time at 250 robots, and 24% of the replay's at 3,000.

## A miscompilation under LTO

With PGO and LTO, GCC 12.2 built robots that rejected every Response. Identical code folding had replaced
`Decoder::read_field<ConnectionId>` by `read_field<unsigned long>`, and the caller's code treated the identifier as still 0, presumably by
type-based alias analysis. `-fno-ipa-icf` removed the fault, so every build with LTO needs it.
