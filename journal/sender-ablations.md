# Control laws and mechanisms, compared

Measured with `mpdgram sim` on 7330309, and on 0.1.0. Each figure is the mean of seeds 11 and 12, or of 30 seeds for a
single robot. Fleets are limited to 100 robots, which is harder for the surge warning than the full scenarios are.
There are 173 thresholds: the acceptance targets without `gateways/*`, and ours for the scenarios in `scenarios/`.
With two seeds, a difference of a few missed thresholds is noise.

## Control laws

Percent missed. "No limit" is `--disable delay-limit,loss-limit,surge-warning,shared-overload`, and CCID 2 is
`--congestion ccid2`. 0.1.0 cannot read the scenarios that have a dash.

| Scenario | Datagrams | Default | 0.1.0's window | CCID 2 | No limit |
| --- | --- | --- | --- | --- | --- |
| steady | all | 0.20 | 0.20 | 0.21 | 0.20 |
| promise-edge | all | 0.48 | 0.47 | 6.47 | 0.48 |
| path-death | all | 0.28 | 0.29 | 1.42 | 0.28 |
| delay-jump | all | 0.28 | 0.28 | 2.81 | 0.28 |
| aggregation | all | 0.48 | 0.19 | 0.19 | 0.20 |
| shared-tower | all | 32.72 | 32.63 | 88.07 | 90.31 |
| carrier-failover-fits | all | 0.27 | 0.27 | 2.17 | 0.27 |
| carrier-failover | all | 18.26 | 18.70 | 47.20 | 48.96 |
| carrier-failover-severe | all | 38.50 | 37.27 | 53.58 | 53.24 |
| control-loss | all | 5.10 | 5.18 | 17.50 | 5.10 |
| hostile-network | all | 1.16 | 1.14 | 1.19 | 1.16 |
| gateway-crash | all | 0.69 | 2.34 | 0.87 | 0.69 |
| recorded-lte | all | 0.67 | 0.77 | 0.86 | 0.67 |
| handover-then-failover | first 500 ms | 0.77 | 37.30 | 20.48 | 0.77 |
| upload-on-both-modems | all | 0.95 | 45.04 | 0.37 | 0.79 |
| upload-on-surviving-modem | all | 0.44 | 32.67 | 1.90 | 0.46 |
| idle-standby-modem | first 500 ms | 3.10 | 72.29 | 22.13 | 3.10 |
| parked-drx | all | 0.10 | 11.23 | 0.12 | 0.10 |
| delay-steps-then-failover | all | 0.16 | 0.66 | 0.90 | 0.16 |
| cell-edge-failover | first 500 ms | 1.33 | 1.84 | 23.25 | 1.33 |
| long-rtt | all | 1.49 | 1.58 | 2.06 | 1.49 |
| wifi-scan | all | 0.25 | 2.48 | 0.52 | 0.25 |
| recorded-delay-5g | all | 0.66 | 1.15 | 0.95 | 0.66 |
| recorded-highway | all | 0.67 | 1.02 | 1.25 | 0.67 |
| recorded-rate-weak | all | 4.84 | 7.01 | 4.74 | 4.75 |
| loss-per-death-framed | first 500 ms | 0.32 | 0.53 | 43.94 | 0.32 |
| loss-per-death-even | first 500 ms | 0.41 | 0.91 | 21.06 | 0.41 |
| common-stall | seventh event, first 500 ms | 0.28 | 0.54 | 0.26 | 0.28 |
| repeated-stalls | all | 0.21 | 2.48 | 0.19 | 0.21 |
| loss-after-idle | after the loss | 0.31 | 76.08 | 0.59 | 0.31 |
| large-keyframes | all | 0.21 | 5.19 | 87.03 | 0.21 |
| light-telemetry | all | 0.21 | 0.21 | 0.18 | 0.21 |
| driven-robots-overload | all | 34.23 | - | 74.16 | 76.80 |
| silent-death | all | 0.25 | 0.26 | 1.35 | 0.25 |
| uplink-death | all | 0.26 | 0.30 | 1.34 | 0.26 |
| delay-increase | all | 0.23 | 0.26 | 1.48 | 0.23 |
| loss-increase | all | 0.26 | 0.29 | 0.36 | 0.26 |
| rate-decrease | all | 0.32 | 0.34 | 0.82 | 0.32 |
| single-robot/aggregation | all | 0.26 | 0.24 | 0.34 | 0.23 |
| alternating-deaths | all | 0.61 | 0.56 | 2.51 | 0.61 |
| asymmetric-delay | all | 0.20 | 0.20 | 0.30 | 0.20 |
| bursty-loss | all | 0.39 | 0.42 | 0.48 | 0.39 |
| cameras | all | 0.61 | 0.30 | 93.81 | 0.61 |
| delay-step | all | 0.20 | 0.20 | 2.30 | 0.20 |
| heavy-jitter | all | 0.63 | 0.51 | 12.42 | 0.63 |
| mtu-black-hole | all | 0.52 | 0.37 | 1.12 | 0.52 |
| parked-robots | all | 0.24 | 0.19 | 5.02 | 0.24 |
| delay-spikes | all | 0.24 | 0.34 | 0.19 | 0.21 |
| thin-extra-path | all | 0.26 | 0.30 | 1.71 | 0.26 |
| flapping-extra-path | all | 0.35 | 0.27 | 3.11 | 0.35 |
| thin-only-path | control | 0.22 | 0.21 | 0.17 | 0.22 |
| policer | control | 0.24 | 0.25 | 0.18 | 0.47 |
| shallow-backhaul | control | 0.51 | 0.50 | 18.44 | 8.42 |
| bulk-flow | all | 4.43 | 28.46 | 17.17 | 0.24 |
| driven-robots | control | 0.40 | 0.71 | 76.41 | 82.94 |
| long-outage | control | 1.03 | 0.94 | 96.54 | 97.42 |
| coverage-gap | all | 7.85 | 7.76 | 7.83 | 7.85 |
| dormant-standby | all | 0.26 | - | 0.54 | 0.26 |
| frequent-handovers | all | 0.17 | - | 0.40 | 0.17 |
| grants-and-harq | all | 0.18 | - | 0.48 | 0.18 |
| parked-robots-asleep | all | 0.42 | - | 0.57 | 0.42 |
| **Thresholds missed** | | 8 | 39, and 8 not run | 101 | 37 |

The default is close to no limit where the network is not overloaded, and close to the old window where it is.
One exception matters: in `carrier-failover-severe` with 100 robots, 96.1% of control datagrams are on time,
and 99.7% in 0.1.0. With the scenario's whole fleet, the default meets the target of 97.5%.

## Each mechanism

`--disable NAME` removes one. The default misses 8 thresholds. The example is a case that the mechanism affects much.

| Mechanism | Thresholds missed without it | Example | Percent missed with it | Without it |
| --- | --- | --- | --- | --- |
| `hold` | 32 | loss-per-death-even (sixth event, first 500 ms) | 0.19 | 2.75 |
| `frame-prediction` | 12 | shared-tower (sent) | 0.20 | 0.96 |
| `confirmation-probes` | 42 | loss-per-death-even (sixth event, first 500 ms) | 0.19 | 3.09 |
| `markers` | 11 | loss-per-death-framed (third event, first 500 ms) | 1.53 | 2.97 |
| `split` | 29 | cell-edge-failover (first 500 ms) | 1.33 | 4.73 |
| `loss-risk` | 13 | promise-edge (all) | 0.48 | 2.34 |
| `outage-risk` | 14 | parked-drx (all) | 0.10 | 20.78 |
| `urgent-feedback` | 11 | shared-tower (sent) | 0.20 | 0.96 |
| `delay-limit` | 36 | shared-tower (control) | 0.22 | 82.64 |
| `loss-limit` | 12 | policer (sent) | 1.16 | 35.19 |
| `own-queue-filter` | 8 | recorded-rate-weak (all) | 4.84 | 5.09 |
| `trials` | 9 | recorded-rate-weak (all) | 4.84 | 6.15 |
| `verification` | 14 | upload-on-both-modems (all) | 0.95 | 33.91 |
| `drain` | 30 | driven-robots (control) | 0.40 | 18.98 |
| `surge-warning` | 15 | driven-robots-overload (control) | 0.58 | 5.21 |
| `shared-overload` | 10 | shared-tower (sent) | 0.20 | 0.75 |

- `own-queue-filter` has the least evidence, and is the first candidate for deletion. `trials` and `markers` follow.
- Some mechanisms move a loss instead of removing it. Without `split`, the fourth event of `loss-per-death-framed` costs
  0.15% of the first 500 ms instead of 4.1%. Without `hold`, an upload on both modems costs 0.36% instead of 0.95%.
- The misses in `aggregation` came from a surge warning for queues that were each robot's own. After this measurement,
  a sender ignores the warning on a link that it fills by itself, which gives 0.20%. Requiring proof of a fast link
  also removed a false warning in the first seconds of 20 such robots. We did not keep that: an idle standby has no such proof.
