# Shared threads: a gateway's cost follows its load, not its worker count

## Problem

With its default of 8 workers and 250 robots, the daemon of fbda4e4f cost about three times as much as with one worker. Each worker read three packets per
tick, and paid for a wake-up and cold caches each time. On 36 real gateways it took 1.73 cores at the full rate, and still 1.60 at half of it.

Figures are CPU µs per datagram from `mpdgram bench load`, with 250 robots and the applications included, on two virtual machines. *Intel* is six cores
of a Sapphire Rapids whose other cores were busy. *AMD* is an idle EPYC with 32 cores, where a wake-up costs more. Identical runs differ by 15% on both.
*Paired* runs have two builds on the same cores at the same time. Their control was 0.99 to 1.01 at first, but up to 1.35 beside a linter.

## Options

| Option | Result | Decision |
| --- | --- | --- |
| A thread per worker, with a longer tick | 0.69 in the review of fbda4e4f. Eight threads still wake | Only as a part |
| Connections on few workers first | It would cost what one worker does, which is the bound below. But a robot's key fixes its steering byte, 250 robots use 62% of the values, and a failover's robots would join the same worker. A live connection cannot move: it has log records, receipts, sockets and client links in its worker | Not built |
| A queue of ready workers, from which any thread takes | It needs no thresholds, but a loaded worker would change its core at every pass | Not built |
| Whole workers on few threads, with hand-off | A worker is already one descriptor and shares nothing. At a high load each has its own thread, as before | **Built** |
| One socket for all workers of a thread | It saves only the entry into 14 system calls per tick, about 0.1 µs per datagram | Not built |
| Clients that poll on their own tick | It saves the daemon's interrupts, but not its 64 writes, and needs a second way to announce urgent data | Not built |
| One socket between a client and all workers | It would save 56 of 64 writes. It needs an order between two streams, and a second protocol for older clients | Not built; the next step |

## Design

- `WorkerGroup` is one thread's loop. It has one tick for its workers, whose drivers then use neither epoll nor timers. Requests of clients, and datagrams of
  applications, still wake it at once.
- It reads the thread's CPU clock between two workers, so each is charged only its own time. Utilization, spare capacity and the published load keep their
  meaning: a worker can still get a whole core, within a few milliseconds.
- `WorkerPlacement` halves a thread's group when a round uses 0.5 ms more than its tick, or when the thread is 85% busy. A burst of handshakes, or a second overrun
  in a row, gives every worker its own thread. Only the thread that runs a worker gives it away, so the packet path has no lock.
- The tick is as long as 128 packets take, from 0.5 ms to 0.8 ms with urgent traffic, and to 2 ms without. **A gateway with one driven robot, or with any high-priority
  traffic, keeps the short tick.** The benchmark's robots have none, so the results have a row for that case too.
- The writes to clients wait for the end of the round, and are sorted by client.

The price: a thread that loses its core stalls all of its workers, where eight threads had eight independent chances.

## Each change by itself

Intel, cumulative, as the range of two or three alternating runs. The start had already lost the UDP channels' read proofs.

| Step | UDP channel | Local clients |
| --- | --- | --- |
| fbda4e4f | 36 to 45 | 29 to 32 |
| The start, bf7cf5fe | 26 to 28 | 34 (one run) |
| Shared threads, with a tick of 0.5 ms | 17.0 to 19.3 | 25.6 to 26.8 |
| A tick of 1 ms instead | 15.3 to 16.6 | |
| A tick of 2 ms | 11.7 to 12.8 | 18.9 to 23.1 |
| Writes sorted by client; no timers for claims and consumers while ticking | | 13.7 to 14.4 |
| Small writes collected for 8 ms | | 9.6 to 14.2 |
| For comparison, one worker and one application | 8.5 to 10.2 | 6.7 to 7.6 |

The benchmark's UDP application shares `TickPolicy`, so its tick grew too: of the 5 µs from the 2 ms tick, 3 are the application's.

| Further change | Gain |
| --- | --- |
| Writes every 2 or 4 ms instead of 8, paired | 1.33 (1.17 to 1.44) and 1.12 (1.03 to 1.15), for 3.7 and 2.7 ms less median latency. On AMD, 4 ms cost the same as 8 |
| One receive buffer per thread, prefetching in the ports, and `send` instead of `sendmsg`, together and paired | 0.99 (0.97 to 1.04) and 0.98 (0.94 to 1.03): within the noise |
| Merges on trial, and 6 ms of tolerance for bursts without urgent traffic (AMD) | 18 to 24 became 16 to 18, and 21 became 12 to 16. The protocol's own gains are a part of that |
| A tick of 0.8 ms instead of 0.5 with urgent traffic (AMD, 20 robots) | 0.24 to 0.26 core became 0.20 to 0.22, and nothing with 100 robots. A driven robot's p99 rose from 0.8 to 1.1 ms |

Wrong guesses, and what failed:

- We expected shared threads to help clients as much as channels. But each worker's write woke the client again, 64 times per round.
- The first rule merged two threads if their loads added up to under 0.65. On AMD two threads use more than that for what one does with 0.6, so a split never ended,
  and every burst of the generator caused another.
- `RequestPacer` allows a worker 2 ms of handshakes without interruption, which is 16 ms for eight workers. In three of six failovers on AMD a driven robot's p99
  in that second was 9 to 16 ms, against 1.5 to 2.4 in fbda4e4f. Hence the rule for bursts of handshakes. The killed gateway shared the cores in those runs, and traces
  showed that its end blocks a thread for up to 6 ms, so the later runs stop it instead.
- A tick of 4 ms gave 0.96 (0.94 to 1.07) on Intel, and nothing on AMD.
- Prefetching a client's output buffer, its claims and receipts (1.06) or its payload buffers (0.99) gained nothing.
- Ticking only if that costs less than the wake-ups of a few bursts ([patch](patches/ticks-by-wakeups.patch)) saved 0.4 ms at one load of the relay, and no CPU time.

## Results

AMD, at 71175c0e, which also has the protocol's gains. Three runs, alternating with fbda4e4f; all were 100% on time.

| Path | fbda4e4f | Now | Ratio of the medians | Aim |
| --- | --- | --- | --- | --- |
| `gateway-daemon`, 8 workers | 53.8 (53.0 to 54.8) | 16.1 (14.7 to 18.3) | **0.30** | 0.25, missed |
| Its daemon alone | 45.3 (44.8 to 46.7) | 12.5 (11.2 to 14.4) | 0.28; 0.39 with the application of fbda4e4f added to both | |
| `gateway-client`, 8 workers | 33.1 (32.2 to 33.8) | 12.5 (12.4 to 13.6) | **0.38** | 0.35, missed |
| `cpp`, one worker | 6.8 (6.2 to 7.1) | 5.4 (5.1 to 5.9) | **0.80** | 0.75, missed |
| The daemon with 8 workers and clients over that with one of each | 2.9 in the review | 1.39, 1.46, 1.49 | | 1.25, missed |
| With urgent traffic, cores for 150 robots; for 900 | 2.0; 4.2 | 0.62; 2.8 | 0.32; 0.66 | |

On Intel the first two ratios were 0.27 and 0.42. The median latency of the benchmark's robots rose from 2.7 to 4.1 ms through a channel, and from 3.3 to 8.0 ms through eight clients.

The other tests had a driven robot that sent 1,000 high-priority datagrams/s through a UDP channel, beside robots with a tenth of control traffic:

| Test | fbda4e4f | Now |
| --- | --- | --- |
| Its p99 beside 150 robots, ms | 0.83 to 0.89 | 1.18 to 1.21 |
| In the second in which 600 more start to send; afterwards | 1.9 to 9.8; 1.0 to 1.1 | 3.0 to 6.4; 1.5 to 1.7 |
| Beside 600 robots; in the second in which 300 more fail over (six runs) | 0.9 to 1.6; 15 to 31 | 1.2 to 1.9; 7 to 22 |
| Datagrams that each of those 300 missed, at 200/s | 8.2 to 8.6 | **8.9 to 12.2** |
| That the other robots missed | 0 | 0, but 0.8 each in one run |
| The p99 of relayed video, 8 robots at 30 Mbit/s | 4.4 to 4.7 | 4.4 to 4.6 |

**The failover's row is 3 to 19 ms worse** ([traced later](shared-threads-limits.md#the-failover-at-peak)). The robots' release differs too. An earlier series on AMD had 9.6 to 10.0 against 9.2 to 15.0. On Intel with
70 moving robots, it was 8.0 to 10.4 now, 8.9 to 9.8 with the same robots and the gateway of bf7cf5fe, and 9.7 to 15.7 in fbda4e4f. The stall of over 10 ms in both releases was not traced either.

### Where the time goes, and what stands in the way

One profile each on AMD, with two daemons running at once, which inflates all of them. The kernel's parts with one worker are the least that sockets need there: one receive and
one send per datagram, in large batches. The threads compute whenever they do not wait for the tick, and the log's disk takes under 1%.

| µs per datagram in the daemon | Channel, 1 worker | 8 workers | Client, 1 worker | 8 workers and clients |
| --- | --- | --- | --- | --- |
| Sending to the application | 5.2 | 6.9 | 0.6 | 1.8 |
| Receiving | 1.4 | 1.8 | 1.3 | 1.7 |
| Sending feedback | 1.4 | 1.8 | 1.5 | 1.7 |
| Waiting and waking; the CPU clock | 0.1 | 0.8 | 0.1 | 0.6 |
| Decryption | 0.7 | 0.9 | 0.7 | 0.8 |
| Other user space | 4.0 | 6.2 | 4.3 | 6.3 |
| All | 13.0 | 18.8 | 8.8 | 13.5 |

The review's floors are 11 µs for a channel and 6.3 for a client, with a receive softirq that loopback omits. One worker with one application takes 11.7 to 12.8 and 6.9 to 9.2. Eight are at
least 1.5 and 2.0 times the floors, so **the aim of 1.3 is missed.** With the default workers and one reader, a channel takes 11.8 to 14.7.

The rest is not the thread count: with splitting disabled, 8 workers still took 1.15 and 1.4 times the daemon's time with one. No function explains it, as nearly all are 10 to 50% slower.
We attribute that to passes of 15 packets instead of 64, each with another worker's cold state; the machines have no hardware counters to confirm it. Real gateways with driven robots on every worker agree: 1.35 cores
with 8 workers, where 1.62 were needed before, and 1.00 with 2. A host's stalls also cause splits there, which we did not count. Removing this needs fewer *endpoints* at a low load, and so connections that can move
between workers. Until then, `workers` should not be far above the cores that a failover needs.

## Interrupt moderation

`benchmarks/veth_cost.py --moderation-us N` on Intel: the library and its NAPI thread, as the median (range) of three to seven runs. The last column is one robot with frames of
32 datagrams at 19 Mbit/s, behind a 30 Mbit/s shaper, in three to six runs.

| `gro_flush_timeout`, µs | Quiet host | Busy host | p99 behind the shaper, ms |
| --- | --- | --- | --- |
| 0 | 6.2 and 6.3 (two runs) | 10.3 (8.1 to 11.9) | 27.8 to 28.5 |
| 100 | 6.9 and 7.3 | 6.8 (6.5 to 7.4) | 27.8 to 28.2 |
| 250 | 6.1 (one run) | 6.2 (5.7 to 7.2) | 29.5 to 30.0 |
| 500 | 5.0 and 5.1 | 5.5 (5.1 to 5.8) | 30.1 to 30.8 |

On the busy host, one run with 0 was 80% on time and one with 250 was 62%, and the others at least 98.9%.
The kernel stamps a packet when it polls, and robots estimate their links from those stamps. From 250 µs, that or the wait adds over 1 ms to the p99, so the package's unit
has 100. It is off by default, because the package cannot know the device, and it delays the host's other traffic. Busy polling gained the same in the review, but needs
`CAP_NET_ADMIN` and these settings too, so it was not built. No real network card was measured.

AF_XDP gave 0.87 on veth in that review. It needs three capabilities, a next hop per subflow and a queue per worker, and bypasses netfilter. [The prototype](patches/af-xdp.patch) is kept.
