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
