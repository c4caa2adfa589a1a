# The process runner

## Problem

One scenario must run as thousands of processes on one host or many, leave nothing behind, survive
the kill of a host, and produce histories small enough to copy. The tools must not distort the result.

## One pipeline

A run on one host is a run on many with a list of one: the same start barrier, archive and check. The
supervisor has one thread and forks, so children inherit the parsed scenario and the derived keys. The
emulator is a child too, for that reason.

## Late packets in the emulator

With 250 robot processes on a machine that was also compiling (load 30 to 90 on 32 cores), the
on-time ratio ranged from 4% to 99.8%. All figures are from 12 s runs, alternated.

| Guess | Test | On time | Verdict |
| --- | --- | --- | --- |
| Log syncs stall the mapped history files | Histories and logs on ext4; on tmpfs | 99.8, 41.3%; 97.9, 90.3% | Wrong: both vary with the load |
| Too low a priority | `nice -n -15` | 98.4, 35.2, 12.0% | No help: with autogroups, nice acts only within a session |
| The whole run has the weight of one session | `setsid` in each child; without | 90.6, 99.5, 94.6%; 58.3, 32.0, 33.7% | Kept |
| Too few emulator threads (4, each 80% busy) | 8 threads; 4 threads | 0.8, 4.9% of packets late; 45, 22% late | Kept: one thread per 7,500 datagrams per second |

Under that load the run was still invalid at normal priority (95.8% on time), and valid under
`chrt --rr 1` (99.80%). One gateway thread was 86 to 99% busy, so a gateway now gets one per 30,000
datagrams per second; that gain was not measured by itself.

With 3,000 robots on the starved machine, the emulator held packets for up to 10.5 s, and the checker
counted 118 `silent_reset` and 23 `unreported_gap`. With processor time, the same fleet had no
violation. [real-machines.md](real-machines.md) has the cause.

## Archive size

A history has 20 to 30 bytes per datagram at each end. Grouping by robot, one column per member,
differences, times rounded to 20 µs and zstd leave 1.0 byte per datagram on a gateway and 0.9 on a
robot. The steps were not measured separately.

## Clocks and slices

One offset per host is not enough: 100 ppm of drift is 3.5 ms in a run. The start barrier's polls
continue as clock samples, and the check interpolates between the best of each 2 s. The stated error
was 0.57 ms for 11 hosts and 1.3 ms for 128, all on one machine with clocks up to hours apart.

Giving each emulator a contiguous range of robots was rejected before measuring: a failover of robots
0 to 800 of 3,000 would load only the first quarter of a sliced backhaul. Interleaved blocks spread it.

## 3,000 robots on one idle machine

`mixed-fleet.toml` never gave a valid run on 32 cores. Single runs, none with a violation:

| Setup | On time | Packets forwarded late |
| --- | --- | --- |
| 250 robots per process, logs on disk | 64.9% and 50.8% | 63% and 69% |
| Logs in memory | 89.8% | 53% |
| Histories in memory too, 150 per process, 10 emulator workers, 1 worker per gateway | 72.2% | 78% |
| The same with 200 per process and the default emulator workers | 93.6% | 48% |
| An earlier build under `chrt --rr 1`, on a busy machine | 99.7% | 4.7% |

With 10 workers a quarter of the CPU was idle, so the emulator's workers probably wait for something, perhaps
the bottleneck's mutex while its holder is preempted. That is unconfirmed.
