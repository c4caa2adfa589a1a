# The baseline

The tag `baseline` is commit `0e99e18ca2f41b8c62ceb8bc203a5b71e3765d56`. It is the first commit on which the main job was verified on real
processes: the safety checks with 30 robots on five scenarios (60 of 60), `steady` with 250 robot processes
(99.80% on time, under real-time priority on a busy machine), and an unmodified UDP program through both
daemons. The README and the data plane's unit tests came after it.

It is not a naive version. Scheduler and controller were designed from the two models' results, and it
includes the first round of congestion tuning.

Simulator, each scenario at its own size and seed. No violation anywhere; 205 of 206 targets met.

| Scenario | On time, % | Other figures |
| --- | --- | --- |
| steady | 99.80 | p99 51.8 ms, overhead 23.7%, unknown 0.20% |
| promise-edge | 99.55 | commands 99.39%; first 500 ms 99.59 and 99.56% |
| path-death | 99.71 | first 500 ms: announced 99.78, silent 99.17 and 99.10, uplink only 95.79, downlink only 99.74, far end 97.54%; longest gap 122 ms |
| delay-jump | 99.72 | first 500 ms 95.92%; longest gap 110 ms |
| aggregation | 99.80 | p99 61.8 ms |
| shared-tower | 67.33 | control 99.79%, Jain 0.981, whole frames 56.0% |
| carrier-failover-fits | 99.74 | first 500 ms 99.24% |
| carrier-failover | 81.74 | control 99.23%, queue p99 59 ms, Jain 0.975 |
| carrier-failover-severe | 62.82 | control 99.63%, **Jain 0.966 (target 0.97)** |
| control-loss | 94.77 | path tables differ for at most 172 ms |
| hostile-network | 98.86 | |
| gateway-crash | 97.94 | reset after 605 ms, delivery after 677 ms |
| recorded-lte | 99.04 | control 99.46% |

## The main job with three versions

The question was what a user has gained since the baseline and since release 0.4.0 (fbda4e4f). Neither has `mpdgram load`, and `mpdgram run` and `mpdgram bench` bring each
version's own applications, emulator and checker. So `benchmarks/daemon_fleet` got a `local` command, in which only the daemons differ. They have default settings.

```sh
PYTHONPATH=benchmarks python3 -m daemon_fleet local scenarios/fleet/one-machine.toml --binary OLD/build/mpdgram --seed 51 --output-dir OUT
```

300 robot daemons, 18 of them with an operator's daemon, offer 68,000 datagrams/s to three gateways for 24 s, over paths with 0.2% loss. Every robot's carrier A dies silently at 11 s, and a gateway is killed at 19 s.
The versions ran alternately with the seeds 51, 52 and 53, from `scripts/build.sh`, on 32 shared AMD EPYC vCPUs. 0.5.0 is bacdd2db. Each cell has the three runs, and **bold** ones are valid:
in the others, over 1% of the emulators' packets were late. "Stolen" is the number of cores that the hypervisor withheld before the faults.

| | 0e99e18 | fbda4e4f | 0.5.0 |
| --- | --- | --- | --- |
| Stolen cores | **6.7**, 1.5, **4.1** | 12.5, 1.0, **2.9** | 10.6, **2.0**, 10.8 |
| Uplink on time, % | **98.84**, 90.50, **98.57** | 75.31, 98.87, **99.51** | 93.22, **99.52**, 98.97 |
| Commands on time, % | **99.09**, 90.05, **98.18** | 77.50, 99.54, **99.47** | 94.96, **99.58**, 99.30 |
| Path's death: longest gap of commands, ms | **125**, 127, **125** | 265, 142, **135** | 833, **76**, 90 |
| Datagrams lost per undriven robot | **3.8**, 5.0, **3.6** | 138, 4.2, **3.5** | 164, **3.8**, 3.7 |
| Crash: longest gap of commands, ms | **709**, 972, **750** | 224, 183, **202** | 222, **149**, 189 |
| Longest gap of an undriven robot, ms | **787**, 989, **759** | 683, 276, **273** | 317, **258**, 294 |
| Datagrams lost per undriven robot | **135**, 162, **133** | 58, 28, **28** | 32, **27**, 30 |
| Gateway, µs per datagram | **27.6**, 24.7, **27.0** | 49.3, 79.4, **79.8** | 39.4, **38.5**, 39.0 |
| Robot's daemon, µs | **96**, 89, **93** | 101, 94, **104** | 101, **87**, 103 |
| Operator's daemon, µs | **58**, 54, **56** | 102, 138, **141** | 58, **51**, 58 |

No run had a violation. With only four valid runs, small differences mean nothing. These are large enough:

- A crash interrupts commands for about a quarter as long as in the baseline. Nearly all of that gain was in 0.4.0 already.
- A path's death interrupts commands for about 60% as long as in both. Undriven robots lose the same in all three.
- A gateway takes half the CPU time of 0.4.0, but **1.4 times that of the baseline**, whose default is one worker instead of eight. We did not profile this job.
  The 13 µs of `mpdgram bench daemon` are for 250 robots per gateway, without relayed or `high` traffic. A robot's daemon has not become cheaper.

### The other runs

| Series | Result |
| --- | --- |
| 400, 700 and 1,000 robots on six gateways, one run each, a9e6adb9 against the baseline | 400 were valid: 99.33 against 99.21% on time, and 43 against 31 µs. 700 overloaded the machine (4% against 64%, but the hypervisor withheld 20 times as much from the first), and so did 1,000. We chose 300 to leave room for fbda4e4f |
| The table's job on a host that withheld 6 to 8 cores throughout, and built half as fast | All nine runs were invalid. On time: 70 to 80% for the baseline, 36 to 40% for fbda4e4f, and 32 to 53% for 0.5.0. Two runs of fbda4e4f had 4 and 8 late datagrams at a plain socket |

So **the baseline does better when the emulated network itself is starved.** A likely cause, not confirmed, is that later senders take the emulator's growing delay for an overload and refuse video.

A wrong guess: with 400 robots, and once with 50, undriven robots lost 19 and 38 datagrams around the path's death, against 4 or 5 with the older versions, and we took that for a regression.
But a repetition lost 4, and on a starved machine fbda4e4f lost twice as many as 0.5.0 in the mean of seven pairs. In the run with 50 robots, all latencies stayed 35 ms high for 140 ms after the death.
A simulated hop that is slow for 120 ms at that moment costs both releases about 10% of the next 500 ms. The run with 400 robots was valid and left no records, so its cause is not established.
