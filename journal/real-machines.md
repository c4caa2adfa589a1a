# The fleet on real machines

The simulator has no scheduling delays, no kernel and no disk. To find what it hides, we ran 250
robots on 13 virtual machines, and then 3,000 on 168. [docs/internals/fleet-runs.md](../docs/internals/fleet-runs.md) has
the hardware and the final figures. No run on these machines had a violation, except the control
without `fdatasync`. They exposed three faults, and a fourth came from a run on one machine.

## False surge warnings

The first full series missed the simulator by up to 0.6 points, almost all of it `would_block`.

| Scenario, % on time | `sim` | Before, one run | After, three runs |
| --- | --- | --- | --- |
| `mixed-fleet` | 99.80 | 99.56 | 99.72 to 99.78 |
| `carrier-outage` | 99.74 | 99.38 | 99.58 to 99.73 |
| `backhaul-overload` | 93.12 before, 92.91 after | 93.02 | 92.92 to 93.01 |
| `delay-jump` | 99.51 | 98.88, and 98.69 when repeated | 98.997 to 99.45 |
| `path-churn` | 94.79 | 94.47 | 94.66 to 94.75 |
| `gateway-faults` | 99.40 | 99.25 | 99.28 to 99.35 |

The two series were not alternated, and differ in their seeds and in other changes to the controller.

The refusals had a period of 2 s. Two guesses were wrong: the queue drain and the path monitor, which
both have that period. The peaks had the same phase on the wall clock in five runs, whenever the
traffic had started, and a plain UDP echo between loaded machines peaked at 23 to 29 ms at that phase.
So the machines delayed all packets together every 2 s. Independent jitter of up to 35 ms caused no
refusal in `sim`, but a common queue for 50 ms did (`scenarios/stress/delay-spikes.toml`). The gateway
took the spike for a mass failover, and told every robot whose delay had risen by 6 ms to slow down.
With only that reaction removed, the next `delay-jump` run on the machines went from 98.69% to 99.45%,
and from 136,751 `would_block` refusals to 1,252.

Options, in `sim` with 120 `resilient` robots on one gateway, one seed:

| Rise that a subflow needs for a warning | On time with spikes, % | Failover onto 65% of the demand: queue p99, ms | Control on time, % |
| --- | --- | --- | --- |
| 6 ms | 94.34 | 28 | 99.73 |
| 15 ms | 96.32 | 35 | 99.75 |
| 22 ms | 97.07 | 40 | 99.77 |
| **30 ms** | 99.63 | 56 | 99.70 |
| No warnings | 99.80 | 98 | 98.71 |
| 6 ms, and the robot cancels a warning when it sees under 8 ms of queue | 98.38 | 59 | 99.77 |
| 22 ms, and the same | 99.26 | 66 | 99.76 |

We chose 30 ms, which beats cancelling on spikes and queue, and needs no new mechanism. With 800
robots, it raises the failover's queue p99 from 23 to 62 ms, against a target of 80 ms.

## The default profile

| 3,000 `resilient` robots, ordinary day, one run each | On time, % | Worst robot, % |
| --- | --- | --- |
| Warning at 6 ms | 96.90 | 62.6 |
| Warning at 30 ms | 97.61 | 48.3 |
| No warnings | 98.02 | 53.1 |

The median latency was 52 ms, where `sim` has 39 ms, so the tunnels were queueing. A gateway machine
handled 130,000 packets per second, against 62,000 for the mixed fleet. With 250 robots, 4 cores per
robot machine instead of 2 changed little (98.15% to 98.57%). We did not isolate the limiting
component, and ran the series with the mixed fleet. The driven robots have consecutive indices and
saturated their two 2-core machines, which got 8 cores after the first four rows of "before".

## `reconcile` passed its negative control

A build without `fdatasync` lost acknowledged records at the first power loss. `check` counted 72,241
contradictions, but `reconcile` reported 67,020 datagrams as `unverified` and exited with 0. The power
loss had left segment 0 empty. Without its header, the log seemed to have lost its oldest segment to
retention. A correct build can get such a file too, from a power loss during its first commit.

The file name now identifies the segment. The same logs give 56,871 `acknowledged_but_missing` going
up and 10,149 going down. The logs of the correct build have none, and nothing unverified. Only the
run with slow disks produced torn tails, 13 of them. That run had 23 power losses scheduled; we count
the 21 that the runner recorded as interrupting a host.

## A host lost its archive to the next run

In a series, host 0 finished first and started the next run. Its replies made nine hosts that were
still draining exit with "another scenario". A running host now ignores replies from another run.

## `silent_reset` and `unreported_gap` behind a starved emulator

A run on one overloaded machine had counted 118 and 23 of these. With 6 robots:

| Emulator | Result |
| --- | --- |
| Stopped once for 7 s | No violation: both ends time out |
| Stopped for 2.7 s again and again, with milliseconds between | `silent_reset` in some runs |
| Stopped at the end of the traffic, resumed once for 10 ms | `unreported_gap` in some runs |
| On time, but with 2.3 s of uplink delay before the robots are killed | 6 `silent_reset` |

Old packets of a peer that has gone restart the 3 s timeout. No endpoint can do better, and the checker
already allowed for it, but only the simulator recorded delayed packets. Now the emulator does too.
That alone left one failure in 8 runs, probably from packets that it still held at the end, so it now
forwards its backlog before it stops. Runs with violations went from 4 of 30 to 0 of 30. The last row
is the regression test. We did not repeat the starved run with 3,000 robots.

## Still weak

- The worst robots are far below the simulator's: 88% against 99.6% on the worst ordinary day.
  Machines lost up to 21% of their processor time to other tenants, which is the likely cause, but we
  did not match robots to machines.
- With `economy` robots, the overloaded backhaul's queue has a p99 of 150 ms, with either threshold,
  and in `sim` too. The driven robots get 89 to 91% of their datagrams through, not all.

## The figures of release 0.3.0

With release 0.3.0, 3,000 robot processes, 40 of them driven, offered about 600,000 datagrams per second to 12 gateways, on 162 shared AMD EPYC virtual machines of 2 or 8 cores.
These are single [runs](../docs/internals/fleet-runs.md#several-hosts) of `scenarios/fleet` with the seed 1901, in percent on time. None had a violation.
An earlier ordinary day had 98.3%, because one gateway's machine lost two thirds of its processor time, and was replaced.

| Scenario | Real | `sim` | Under the promise | Driven robots | Worst 1% of robots (`sim`) |
| --- | --- | --- | --- | --- | --- |
| `ordinary-day`: the modem model | 99.86 | 99.89 | Does not apply | 99.86 | 99.3 (99.7) |
| `carrier-outage`: 800 robots fail over onto one backhaul | 99.64 | 99.78 | 99.67 | 99.69 | 94.8 (99.6) |
| `delay-jump`: 30 to 400 ms on one path of every robot | 99.11 | 99.72 | 99.24 | 99.56 | 92.1 (99.5) |
| `path-churn`: 5% loss, so at most 95 | 94.62 | 94.91 | Does not apply | 94.83 | 88.0 (94.2) |
| `rolling-restart` | 99.20 | 99.80 | 99.78 | 99.31 | 92.0 (99.7) |
| `external-faults`: gateway machines killed, paused, partitioned and losing power | 99.45 | 99.72 | 99.56 | 99.64 | 95.8 (99.2) |

Most misses beyond the simulator's are refusals on a few gateways, whose user-space tunnels sometimes lost capacity for some tenths of a second.

On 52 virtual machines, [900 robot daemons](../docs/internals/fleet-runs.md#a-fleet-of-daemons) of 0.3.0 ran `scenarios/fleet/daemon-spread.toml` three times, with round trips of 30 to 85 ms.
About 160 moved at each fault. Cells: median, worst.

| Robots | Killed, paused or without power (9 faults) | Partitioned (3 faults) |
| --- | --- | --- |
| Driven: longest time without a command | 146, 222 ms | 206, 371 ms |
| Driven: longest time without video at the operator | 151, 205 ms | 215, 443 ms |
| Not driven: longest time without a delivery | 219, 505 ms | 210, 367 ms |
| Not driven: datagrams lost | 28, 92 | 27, 59 |

With a single surviving gateway, commands stopped for up to 479 ms.
