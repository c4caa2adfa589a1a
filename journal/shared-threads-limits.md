# What remains of the cost of eight workers, and the failover at peak

After [shared threads](shared-threads.md), eight workers still cost 1.4 times one, and 300 robots that failed over at once missed more datagrams than in fbda4e4f.
**Neither is solved.** The failover's excess is located and about halved, and a busy host no longer keeps several threads awake.

*AMD* is an idle virtual machine with 32 EPYC vCPUs. *Intel* is four cores of a busy one. Identical runs differ by 15% on both.

## Results

AMD, at 43438979, in µs of CPU time per datagram: the median (range) of three runs that alternate with fbda4e4f, each with `--warmup 2 --duration 2`. All were 100% on time.

| Path | fbda4e4f | `build.sh` | Package | Ratios | Aim |
| --- | --- | --- | --- | --- | --- |
| `gateway-daemon`, 8 workers | 57.1 (52.2 to 58.8) | 16.6 (15.7 to 18.7) | 15.7 (14.2 to 16.5) | 0.29; 0.27 | 0.25, missed |
| `gateway-client`, 8 workers | 37.1 (35.4 to 38.0) | 11.9 (10.1 to 13.6) | 10.6 (10.5 to 12.4) | 0.32; 0.29 | 0.35, see below |
| `cpp`, one worker | 6.75 (6.56 to 7.31) | 5.74 (4.52 to 5.80) | 4.57 (4.13 to 4.71) | 0.85; 0.68 | 0.75, met by the package |
| 3,000 robots at 5/s | 31.3 (30.5 to 31.6) | 23.8 (20.9 to 24.1) | 21.2 (20.7 to 24.6) | 0.76; 0.68 | 0.5, missed |
| Relay | 51.8 (45.9 to 54.0) | 46.1 (42.2 to 48.0) | 42.2 (33.0 to 45.0) | 0.89; 0.81 | 0.4, missed |
| Operator | 74.1 (66.1 to 76.8) | 33.4 (28.1 to 35.5) | 30.2 (23.0 to 30.7) | 0.45; 0.41 | 0.4, missed |
| Robot, UDP channel | 46.6 (41.0 to 47.4) | 49.4 (42.2 to 49.7) | 42.1 (32.5 to 43.8) | 1.06; 0.90 | 0.8, missed |
| Robot, local client | 88.1 (79.6 to 96.3) | 95.5 (84.4 to 98.8) | 82.1 (68.7 to 84.4) | 1.08; 0.93 | 0.8, missed |
| The daemon with 8 workers and clients, over that with one of each | | 1.42 (1.10 to 1.50) | 1.46 (1.39 to 1.48) | | 1.25, missed |

The clients' row was 0.38 before, and no change below explains the difference: fbda4e4f was slower in this series (37 against 33), and the warm-up was a second longer.
With a warm-up of 1 s, `build.sh` took 12.2 to 15.0 µs. The `cpp` row has no change either, and an earlier series found no gain of the package there.

## Each change by itself

One binary with a switch for each, in four alternating runs. The urgent load is 250 robots with a tenth of control traffic and 11 driven ones, through UDP channels.

| Change | Without | With |
| --- | --- | --- |
| The CPU time that a thread did not get in a stall is no overrun afterwards. Cores under the urgent load, Intel (two builds, 240 robots) | 0.43 to 0.48, on 3 or 4 threads | 0.41 to 0.43, on 1 or 2 |
| The same on AMD. The driven robot's p99 was 1.2 ms, and 1.2 to 1.3 | 0.71 to 0.87, on 1.6 to 2.0 threads on average | 0.65 to 0.86, on 1.1 to 2.0 |
| A relaxed round that empties the sockets ends the burst, even if the next tick is due. Together with the above, the daemon's µs with a channel; with clients | 12.7 to 14.2; 8.2 to 9.4 | 12.5 to 14.8; 8.2 to 10.6: **no gain** |
| One `poll` per tick finds the workers with packets, and the others run only for a timeout or every 4 ms. The relay's µs, AMD | 45.7 to 58.9 | 41.1 to 50.8, lower in each pair |

A model that tested the last change on Intel saw the median latency of sparse robots rise by 0.1 ms, and lost none of 16,200 datagrams.

## Where the time goes

The daemon's µs per datagram on AMD, before these changes, with splitting disabled where it has 8 workers (three runs):

| Workers | One client | Eight clients | UDP channel |
| --- | --- | --- | --- |
| 1 | 6.0 to 6.7 | 6.6 to 7.8 | 8.8 to 10.2 |
| 8 | 7.5 to 7.7 | 8.6 to 9.3 | 10.8 to 11.8 |
| 8, pinned to a core | | 8.0 to 9.4 | |
| 8, with a tick of 8 ms | | 7.7 to 9.0 | |

The first row is the limit for any placement of threads. The thread computes or sleeps until its tick, and waits for no disk. On Intel, eight workers and clients took 7.6 µs against 5.5.
Of the difference, 0.7 was the 64 writes and their wake-ups, 0.9 user space, where no function grew by over 0.08, and 0.25 the waits, the CPU clock and the eight logs.

| Option | Result | Decision |
| --- | --- | --- |
| Each client's writes before any settlement, to wake it once | 8.4 to 10.1 against 8.2 to 10.6 | No gain |
| With that, a tick of 4 ms | 8.1 to 10.2 | No gain |
| A tick of 8 ms | Above: still 1.3 times one worker | Acknowledgements would be later, and a burst of 400 datagrams overflows a default receive buffer |
| New connections on few workers first | The first row, so 1.1 and a UDP channel at about 0.24 | Not built. A connection cannot leave its worker, so robots that later send more would overload it beside idle ones |
| A short tick only for urgent workers | | Not built. In the target fleet, every worker has control traffic |
| One epoll instance per thread, in place of `ppoll` | At most 3%, by a profile | Not built. Adding a worker's instance walks all of its sockets, during a failover |

## What stands in the way

- **UDP channel.** One worker takes 9.7 µs, and the benchmark's eight readers 3.5. That is 0.23 to 0.24 of fbda4e4f, so eight workers would have to cost almost nothing.
- **Eight workers against one.** Eight clients alone cost 1.1, and eight workers alone 1.2. Both factors go only with connections that move between workers, or one stream per client.
- **Slow robots.** A tick already has one receive and one send call for about 35 packets, so fewer calls gain nothing. The kernel, the AEAD and the core with a warm cache take 0.51 of fbda4e4f
  ([measured there](protocol-cost.md)). Fewer acknowledgements would slow the detection of a dead path. An immediate one would save the second visit of the cold state, but could carry no delivery report of its datagram. Neither was built.
- **Relay and robot.** A frame wakes a robot five times and the relay more than twice. In the robot's profile, half of the time is the kernel's, and no function of ours has 2%.

## The failover at peak

A gateway with 8 workers on 10 cores has 600 robots, and gets 300 more from one that is stopped. A trace of each datagram and each handshake showed that a robot misses what it sends until the Response
arrives, because its hold starts then. The alarm comes after 38 to 41 ms in both releases, and the simulator gives both the same misses. So the difference is the survivor's time to answer.

| AMD, median (range) | Runs | Missed per moving robot | From Request to Response, ms |
| --- | --- | --- | --- |
| fbda4e4f | 8 | 9.0 (8.5 to 11.2) | 8.5 |
| 4b634249's behaviour | 8 | 10.9 (10.2 to 18.0) | 16.2 |
| A handshake no longer wakes the writer of the epoch file under two shared locks, and the changes above | 8 | 10.6 (9.7 to 13.0) | 15.2 |
| Also without `mprotect` calls (`MALLOC_TOP_PAD_`) | 8 | 10.0 (8.8 to 15.9) | 11.3 |
| Final series: fbda4e4f | 6 | 8.8 (8.6 to 9.2) | 8.7, of which 3.1 at the gateway |
| With `reserve_thread_heap`, which removes five `mprotect` calls per connection | 6 | **9.6 (8.9 to 11.6)** | 11.8, of which 7.5 at the gateway |
| Also with four times the packets per pass during handshakes (not kept) | 6 | 9.8 (8.9 to 10.7) | 11.6 |

**So a moving robot still misses 0.8 datagrams, or 4 ms, more.** In the final series its delivery resumes after 147 ms instead of 168, and the survivor's driven robot has a p99 of 4.5 to 13 ms in that second
instead of 17 to 31. The other robots missed nothing there. In three of the 24 runs of rows 2 to 4, they missed three or four datagrams each.

Wrong guesses: a thread for each worker from the start (9.9 to 10.2) and a tick of 0.5 ms (9.3 to 12.1) change nothing. A handshake takes the same CPU time in both releases, at the gateway and at the robot.
`MALLOC_TOP_PAD_` itself would keep freed blocks in the heap, so it is not used.

The remaining suspect is the kernel's placement of threads. In the 75 ms of the handshakes, our threads were runnable but preempted for 22 to 33 ms in all, and up to 7 ms at once, against 3 to 4 ms in fbda4e4f
(three profiles each). Lightly loaded threads may share a core until the load balancer notices the burst. Setting their affinity for that time was not tried.
The runs are sensitive because a handshake takes about 0.4 ms, twice what `RequestPacer` assumes: a worker's 37 saturate it, and a queue of 12 ms slows the rest eightfold.
