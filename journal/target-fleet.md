# The target fleet on real machines

## Questions

One machine of 32 cores carries about a tenth of the target: 1,200 robots on 36 daemons, each at a tenth of its load. It cannot answer these.

1. Does a gateway carry its share of the target, 333 robots and about 95,000 datagrams per second in and out, on time over a real network? Six gateways and 2,000 robots answer that.
2. Do 12,000 robots, 400 of them driven and observed, stay within 0.2 points of the path loss, with the worst 1% at 99%?
3. At that load, does every driven robot stay under 200 ms when a zone fails, and under 500 ms for a region? Do the survivors keep their own robots on time? How long does a reconnect of all robots take?
4. Where does the time go, and who is last?

## Method

`mpdgram load` with the traffic of `scenarios/fleet/zone-loss.toml`, and one kind of fault per run of 24 s. Each gateway had a virtual machine of 8 shared AMD EPYC cores and 8 workers.
90 machines of 4 cores ran two generators each. One more machine collected the archives, 105 to 136 MB per run, and checked them in 20 to 33 s.
The processor times are samples of `/proc` in seconds 1 to 6.

The machines' network is a tunnel in user space. It carries about 110,000 packets per second into a machine, and queues the rest for seconds where the machine cannot see them.
Other tenants take processor time, unevenly and changing by the minute. So we started 50 and 110 machines, sent plain UDP between them at 62,000 packets per second and gateway, and used the best 36 and 90.
That control had a round trip of 11 ms, with 26 ms for the slowest 1%. Six unselected gateways lost 6 to 7% of plain UDP at 80,000, because one of them collapsed.

**The tool marks every run at full size as invalid,** for starved hosts and late generators. The figures show the product on bad machines, and not its best.

The first question's runs, on six unselected gateways: 83.8% on time with 2,000 robots, 99.3% with 1,000, and 91.5% with 1,000 and the zone faults. None had a violation.

## Where the time went, before the speed work

This is dbe2d6d1, with 12,000 robots, 400 drivers and 400 observers on 36 gateways: 2.3 million datagrams per second in, and 1.1 million relayed.
"Half" is the same fleet at half of the video and sensor rates. The limit is the simulator with the same links and 600 robots, whose machines take no time.
Physics allows a failover in two and a half round trips, about 90 ms. The simulator's robots also wait out a stall of 120 ms, on purpose.

| Phase | Limit: half; last | Half | 90% | 99% | Last | Why the last ones were last |
| --- | --- | --- | --- | --- | --- | --- |
| A datagram's latency, ms | 31; 93 | 38 | | 89 | 137 | Queues in the tunnels. The limit of the slowest 1% is 59 |
| A driver's command, ms | | 41 | | 94 | 126 | The same. The limit of the slowest 1% is 49 |
| A zone is killed: until a robot delivers again, ms | 191; 265 | 249 | 356 | 894 | 1,158 | Six of the ten slowest went to one gateway, and three to two that had lost over half of their processor time |
| A zone is cut off | 191; 265 | 247 | 403 | 920 | 1,819 | Nine of the ten were on hosts that had lost 30 to 47% |
| The same two at half the rate | | 237; 210 | 346; 271 | 608; 379 | 944; 786 | Starved hosts again |
| A region is cut off, at half the rate | 196; 341 | 747 | 1,065 | 1,433 | 1,670 | Waiting for others: the failover's own packets filled every survivor's tunnel. All ten went to one gateway |
| All gateways return after 5 s: until a robot delivers | 121; 320 | 296 | 402 | 1,011 | 2,270 | All ten went to three gateways |

| Cores of the median machine | Gateway, of 8 | Generator, of 4 |
| --- | --- | --- |
| Computing: the daemon, or the generators | 0.99 | 0.67 |
| Sending and receiving: their system calls | 0.74 | 0.28 |
| The recording client | 0.18 | |
| The tunnel, and kernel threads | 2.7 | 0.95 |
| Waiting for the disk | 0.02 | 0 |
| Waiting for the hypervisor | 0.74 | 0.19 |
| Idle, waiting for packets | 2.5 | 1.8 |

A gateway received 81,000 packets per second, and sent 47,000. At 2.0 µs to receive and open one, and 5.0 µs to seal and send one, which are the costs of a bare loop with batches, its limit is 0.4 core.
The daemon took 1.73, without the optional AES library, and still 1.60 at half the rate. So it was busy with wake-ups, and needed less to do per worker.

| Run | On time, % | Worst 1% of robots | Driven: commands; video | Their longest command gap: median; worst, ms | Violations |
| --- | --- | --- | --- | --- | --- |
| No fault (simulated: 99.90) | 96.1 | 50.9 | 97.9; 93.8 | 80; 5,566 | None |
| Zones | 90.4 | 46.9 | 95.6; 78.5 | 266; 2,667 | None |
| Zones, half | 98.1 | 82.6 | 98.9; 97.4 | 136; 3,198 | 15 `silent_reset` |
| Region, half | 90.5 | 52.0 | 93.4; 84.3 | 666; 4,196 | None |
| All gateways down for 5 of 22 s | 71.2 | 42.3 | 72.1; 66.6 | 5,708; 9,026 | None |

We traced the first `silent_reset`. Its gateway had lost 59% of its processor time, and still got the robot's packets 1.7 s after the robot had left. It timed out 4.0 s after those, as it should.
The checker allows for delays in the emulated links, but has no record of those in a real network. One relayed datagram of the first run took 152 ms by two clocks that agreed within 6 ms. The next slowest of any run took 137. A [fault of the generator](bugs/r5-K7-generator-backdates-packets.md) can explain it.

## What the runs found

The first run was 99.0 to 99.6% on time for five seconds, and 95% afterwards. Eight gateways had lost all their robots, the others' tunnels were full, and 8,000 robots had moved.
No simulation had a limit that a gateway cannot see, so we added `gateway_ingress_pps`. It showed three faults, and a model that tried the console found a fourth.

**A region's pings.** With 1,200 robots at half the rate and 13,000 packets per second and gateway, the region's loss looked like the real one. The second wave of pings went to all gateways
even if the first had been answered: the survivors got more pings and probes than all other packets. A wave now waits 200 ms after an answer. A starting robot is exempt, because robots start one by one.
We added that exemption when the changed start moved a test, whose limit is within its spread over seeds, from 179 to 200.3 ms.

| One seed | Half; 90%; last robot, ms | Survivors' own robots in the worst 100 ms: control; takeovers |
| --- | --- | --- |
| Without the ingress limit | 196; 264; 341 | 100%; 94% |
| With it | 284; 574; 971 | 69%; 45% |
| **No wave after an answer** | 238; 334; 902 | 92%; 75% |
| Also a narrow second wave | 238; 334; 901 | 92%; 76% |

What remains is about 20 probes per robot, and the held batches. Probes on only the path that has answered would save about a quarter of them (estimated, not built).

**A queue was taken for distance.** A robot measured the zones once, just after it had connected, which is when a starting fleet has its longest queues. Three of six gateways then seemed far for ten minutes,
and everybody left them. Our first guess was the evacuation of lossy gateways; a trace of the offers' causes showed `distance`. A survey with far zones is now repeated, the lowest round trip counts, and a move needs two surveys.

**Robots at a congested gateway declined every move,** because that rule was meant for a congested backhaul. They now decline only if a single path is congested.
Without the rule at all, a backhaul with a third of the demand had a latency p99 of 109 to 118 ms instead of 86 to 109.

240 robots on six gateways, each of which takes 7,800 packets per second and needs 5,000. Percent on time, one seed:

| Design | No fault | Two gateways take 4,000 | Three take 2,500 for 2 s, in turn | Three lose 4% for 2 s, in turn |
| --- | --- | --- | --- | --- |
| Before | 87.2 | 54.0 | 62.8 | 79.7 |
| Only moves under any congestion | 85.9 | 51.5 | 68.7 | 66.1 |
| Repeated surveys and early trials | 99.9 | 97.9 | 97.9 | 97.2, and stays there |
| Those, and moves if two paths are congested | | | | 98.6, and then 99.9 |
| **That without early trials** | 99.9 | 97.9 | 98.0 | 96.6, and then 99.9 |

Early trials let an evacuated gateway try robots after 1 s instead of 15 ([patch](patches/early-loss-trials.patch)). With 10,000 packets per second, the last case rose from 98.6 to 99.8% by them alone.
But they put robots back on a gateway that keeps losing 2%, which robots must have left within 6 s, so they lost. Brief losses at several gateways can therefore still cost their capacity for about 20 s.

**Observers kept robots moving.** A gateway's load included the operators' legs, but an offer stated only the robot's own. So a move of an observed robot reversed the imbalance: 145 moves of 10 robots in 120 s.
The relay now states each robot's subscribers, and their legs count as that robot's load.

## After the speed work

The second series asks whether those fixes and the gateway's shared threads hold at full size, beside the first build on the same machines.
It is b7ad6cc6 ("new") and dbe2d6d1 ("old"), both with the AES library. The machines were selected twice. Again every run is invalid, and each is a single one, so only large differences count.

| Phase, ms | Limit: half; last | Build | Half | 90% | 99% | Last | Why the last ones were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A datagram's latency | 31; 93 | New | 37 | | 78 | 137 | Queues in the tunnels |
| A zone is killed | 191; 265 | New | 215 | 274 | 528 | 1,172 | The four slowest went to one gateway |
| A zone is cut off | 191; 265 | New | 227 | 312 | 826 | 1,156 | All ten went to two gateways |
| The same two at half the rate | | New | 230; 218 | 311; 292 | 604; 539 | 1,048; 2,999 | All 20 were on one host, which lost 63% of its processor time |
| A region is cut off, at half the rate | 196; 341 | Old | 873 | 1,276 | 2,111 | 2,616 | All ten went to one gateway |
| | | New | 422 | 1,001 | 1,479 | 1,779 | Nine went to two gateways |
| All gateways return after 5 s | 121; 320 | New | 290 | 390 | 1,499 | 2,245 | All ten went to one gateway |

| Run | On time, % | Worst 1% of robots | Driven: commands; video | Their longest command gap: median; worst, ms | Daemon, cores: user + system | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| No fault, old | 96.3 | 4.5 | 97.1; 93.8 | 68; 21,159 | 0.89 + 0.73 | 69 `silent_reset` |
| No fault, new | 98.5 | 80.7 | 99.3; 97.4 | 61; 1,151 | 0.74 + 0.64 | None |
| The same with 2 workers | 98.0 | 71.9 | 99.3; 97.9 | 60; 2,274 | 0.59 + 0.41 | None |
| Zones, new | 95.9 | 68.5 | 98.1; 93.3 | 167; 2,833 | 0.69 + 0.62 | None |
| Zones, half, new | 97.3 | 56.8 | 98.5; 97.8 | 67; 14,236 | 0.67 + 0.63 | None |
| Region, half, old | 92.4 | 66.9 | 94.1; 86.6 | 810; 3,093 | 0.77 + 0.69 | None |
| Region, half, new | 92.0 | 64.9 | 94.1; 81.6 | 559; 4,617 | 0.64 + 0.60 | None |
| All gateways down, new | 74.1 | 62.6 | 73.4; 71.0 | 5,683; 7,109 | 0.71 + 0.64 | None |

In the first row, a starved generator fell 15 s behind and exited. The example of its violations is one of that host's robots, at the run's end; we did not trace the others.
With the new build, the median gateway's other cores were 2.7 for the tunnel, 0.02 for the disk, 0.4 for the hypervisor, and 3.1 idle.

## What stands in the way

- **The machines.** Where none happened to be starved, as in the first five seconds of the new build's region run, 99.8 to 99.9% was on time, which is the path loss. The full rate needs 82,000 packets per second of a tunnel
  that queues from about 100,000, so a zone's loss leaves it no room. The targets of 0.2 points, 200 ms and 500 ms are therefore **not shown** on real machines. More gateways, each with less load, would show more.
- **A gateway cannot see that queue,** so it discards nothing for the driven robots. In the worst 100 ms of the region's loss, the survivors' own takeovers were 3% on time, and their control 43%.
  The robots know that all their paths are congested, and could state it.
- **Loaded gateways seem far.** A returned zone rose to 125,000 packets per second while the others had 85,000 to 100,000, and runs with faults had 8,000 to 15,000 planned moves.
  We suspect moves for distance, which ignore the balance, but did not trace them.
- **The daemon takes 3.4 times its limit of 0.4 core,** and 2.5 times with two workers. It costs almost as much at half the rate, because every worker has driven robots, whose packets may not wait for a batch.

## One machine

`zone-loss.toml` on 32 AMD EPYC vCPUs with 36 daemons of one worker and 18 generators. bf7cf5fe and f7ec3e01 ran alternately, each run with a new seed. A run is invalid from 1% of late packets.

| Robots | Build | On time, % | Longest command gap, ms | The generators' late packets, % |
| --- | --- | --- | --- | --- |
| 1,400 | Old | 99.71, 99.62, 99.23, 99.69 | 186, 209, 1,594, 182 | 0.1, 0.2, 1.0, 0.2 |
| | New | 99.67, 99.60, 99.31, 98.92 | 192, 189, 1,100, 1,627 | 0.0, 0.4, 0.9, 2.3 |
| 1,600 | Old | 35, 89, 97 | 8,119, 4,527, 1,309 | 71, 22, 20 |
| | New | 82, 99.71, 99.72 | 4,193, 215, 201 | 39, 6.4, 1.4 |
| 2,400 | Old | 20, 12, 80 | Over 4,000 | 30 to 81 |
| | New | 51, 14, 85 | Over 2,700 | 31 to 88 |

With 1,400 robots, all processes together took 609 s of CPU time instead of 692 (medians). In the first two rounds of the larger fleets, the hypervisor withheld 230 to 500 s.
The long gaps occur in the runs with late generators, but we did not match them to robots.
Three runs with 2,400 robots, one of them new, had `silent_reset` violations. Their longest gaps lasted the whole run, so we suspect generators that fell 15 s behind and exited, whose robots the checker takes for running. That is not confirmed.

The repeated surveys raised the overhead of a short run of a sparse robot with five gateways from 5.1 to 5.25 bytes per payload byte (three seeds).

## The third series

5. Does a power loss contradict a `delivered` with log format 4, for library endpoints and for gateway daemons with receipts? Does the check fail without `fdatasync`? One machine cannot drop the unsynced writes of one host among several. Seven small machines answer that.
6. Do the targets of questions 2 and 3 hold once no machine's network is near its packet limit? 12,000 robots on 72 gateways answer that, with the same traffic.

### Power loss

This is 4b634249, with `power-loss.toml` reduced to 60 robots. A random machine lost its unsynced writes every 3 to 5 s, and its processes started again half a second later. All four runs are valid.

| Run | Power losses | `delivered` outcomes | Contradicted | On time, % |
| --- | --- | --- | --- | --- |
| `mpdgram run`: three gateway and three robot machines, 100 s | 14 of gateways, 7 of robots | 1,392,267 | 0 | 98.05 |
| `mpdgram load`: three gateway daemons, on disks of 400 operations per second, 100 s | 17 | 1,441,554 | 0 | 99.08 |
| The first without `fdatasync`, 30 s | 1, 1 | 411,191 | 35,271 | 99.12 |
| The second without it, on fast disks, 30 s | 1 | 416,130 | 47,562 | 99.45 |

No run had another violation. Operators' logs and UDP channels' receipts were not part of these runs.

### More gateways

This is 4b634249 again, on 90 machines of 6 cores and 160 of 4. They were worse than those of the earlier series: the median one lost 40% of its processor time, and a tenth over 67%.
A first run on all of them did not start, because one generator fell 15 s behind. We selected machines by their steal time, which changed within a minute. Both runs are invalid.

| No fault, 16 s | On time, % | The median robot machine's robots | Worst gateways' robots | Planned moves | Violations |
| --- | --- | --- | --- | --- | --- |
| 72 gateways, 115 robot machines | 94.5 | 98.3 | 18, 24, 63 | 8,198 | 50 `silent_reset` |
| 36 and 64, at half the rate | 93.1 | 97.5 | 43, 55, 76 | 6,612 | 181 `silent_reset` |

So more machines did not help: there are more bad ones among them. The runs found two faults.

- **The violations were the runner's.** One and two generators fell 15 s behind and exited. Their robots had stopped in virtual time, but were recorded as killed only at the exit. A test that stops a generator had 10 such violations, and has none since the robots end at their own time.
  That also fits the earlier runs with generators that exited.
- **Robots stayed at starved gateways,** which is why those on good machines missed 2%. See [ingress-queue.md](ingress-queue.md).

## The last series

7. What is the largest valid run on these machines, and does it meet the targets? Does the response to a queue in front of a gateway help at full size? We try 3,000 robots on 18 gateways, and then 12,000.

This is bacdd2db, on 72 machines of 6 cores and 135 of 4, with three generators on each of the latter. A short local `mpdgram load` on every machine selected 60 and 100 of them, and the first run then selected 18 and 36.
Each gateway had 200 or 167 robots instead of the target's 333, because the tunnels have no room for a failover at that load. These are all eight runs. None had a violation, and no generator exited.

| Run | Late packets, % | On time, % | Worst 1% of robots | Driven: commands; video | Their longest command gap: median; worst, ms | Survivors' control; takeovers in the worst 100 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000, no fault | 0.8, and two starved gateways | 99.09 | 85.2 | 99.7; 98.9 | 51; 365 | |
| **3,000, zones (valid)** | 0.8 | 99.60 | 96.3 | 99.7; 99.7 | 87; 239 | 99.5; 95.3 |
| 3,000, region | 1.5 | 99.09 | 91.9 | 99.5; 99.2 | 142; 296 | 97.5; 82.1 |
| 3,000, all down for 5 s | 3.0 | 75.9 | 70.3 | 75.4; 75.0 | 5,339; 5,507 | |
| 12,000, no fault | 2.9 | 98.62 | 83.4 | 99.3; 97.9 | 65; 1,220 | |
| 12,000, zones | 3.1 | 97.04 | 73.6 | 98.3; 96.2 | 135; 5,485 | 96.1; 86.7 |
| 12,000, region | 5.1 | 89.82 | 54.3 | 94.8; 81.7 | 321; 7,568 | 82.7; 24.6 |
| 12,000, all down for 5 s | 4.5 | 75.1 | 64.4 | 74.5; 73.7 | 5,490; 7,409 | |

In the valid run, 15 of 24 seconds were 99.9% on time, which is the path loss. Its worst driven robot misses the 200 ms, with 239.

| Phase, ms | Limit: half; last | Robots | Half | 90% | 99% | Last | Why the last ones were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A datagram's latency | 31; 93 | 3,000 (valid) | 35 | | 67 | 138 | Queues in the tunnels |
| | | 12,000 | 38 | | 90 | 138 | The same |
| A zone is killed | 191; 265 | 3,000 | 200 | 237 | 277 | 317 | Nine of the ten are parked, and send only every 100 ms |
| | | 12,000 | 223 | 288 | 698 | 1,836 | All ten were on one machine, which lost 62% of its processor time |
| A zone is cut off | 191; 265 | 3,000 | 203 | 247 | 287 | 322 | All ten are parked |
| | | 12,000 | 228 | 317 | 416 | 687 | No common machine or gateway |
| A region is cut off | 196; 341 | 3,000 | 222 | 281 | 341 | 465 | Nine are parked |
| | | 12,000 | 302 | 595 | 1,214 | 7,843 | Five were on one machine, which lost 51% |
| All gateways return | 121; 320 | 3,000 | 202 | 265 | 326 | 395 | All ten are parked |
| | | 12,000 | 264 | 338 | 466 | 1,600 | All ten were on one machine, which lost 54% |

| Cores of the median machine, 12,000 robots without a fault | Gateway, of 6 | Generators, of 4 |
| --- | --- | --- |
| Computing: the daemon, or the generators | 0.45 | 0.57 |
| Their system calls | 0.44 | 0.34 |
| The recording client | 0.13 | |
| The tunnel's process | 0.64 | 0.41 |
| Other work of the kernel, as the remainder | 1.5 | 0.7 |
| Waiting for the disk | 0.02 | 0 |
| Waiting for the hypervisor | 0.88 | 0.38 |
| Idle, waiting for packets | 1.9 | 1.6 |

A gateway received 54,000 packets per second and sent 28,000, for which the limit is 0.25 core. The daemon took 0.89, or 3.6 times that.

So the typical failover is within 1.2 times the simulator's, except for the region at full size, and the tail belongs to starved machines. The first run was 98.6% on time where the third series had 94.5%,
but other machines and more generators also differ, so this does not measure the response to a queue. Starved gateways still had 75 to 90%.
**The targets of questions 2 and 3 remain unshown at 12,000 robots,** and need machines with reserved cores and real network interfaces.
