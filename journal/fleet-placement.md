# Where a fleet run places its robots and emulators

## Problem

One gateway's share of the fleet (250 robots on 13 virtual machines, 3 emulator machines, 0c16164) missed the simulator by up to
1.6 points, and no host stalled. The report's attribution showed that the misses belonged to single emulators, and the timeline had
two to four episodes per run, each with a tail of 3 s.

## Diagnosis

The machines were connected by user-space tunnels. Probes at 100 per second between all pairs had a median round trip of 3 ms. Between
an emulator and the gateway, which exchanged 150 Mbit/s, it reached 65 to 100 ms about once per run, at different times for each pair.
Pairs with 40 Mbit/s or less reached 50 ms on one host, and otherwise 30.

A first guess, that the sender overreacts to a stall, was wrong: a simulated stall of 40 to 150 ms on a fast hop causes almost no refusals.
A hop whose capacity falls to two thirds of the load for 300 ms reproduces the timeline. The sender then refused video for 2.5 s after the
capacity had returned, which was about three quarters of the misses on the real machines.

## Options

Percent on time of single runs. The simulator has 99.89, 99.78 and 99.73.

| Placement | Hosts that send to each gateway | ordinary-day | carrier-outage | delay-jump |
| --- | --- | --- | --- | --- |
| 3 emulator hosts | 3 | 99.06, 99.31 (0.2.0: 99.31) | 98.13, 98.16 | 99.25 |
| Each robot host emulates its own links, 2 cores | 13 | 99.89, 99.89 | 99.75 | 99.73 |
| The same, 1 core | 30, 38, 50 | 99.87, 99.82, 99.88 | | |
| The same, 1 core, 750 robots and 3 gateways | 150 | 99.44, 99.81 | | |

With 18 or 36 senders, an 8-core gateway machine carried 400 robots, with at most two short episodes. With 150 senders, a drain that put 375
robots on each of two gateways gave 81%. A gateway machine's headroom therefore seems to shrink with the number of its peers, although
that run also raised the load at once and not in steps.

1,000 robots on 51 robot hosts and 5 gateways (ee09fee) confirm it. Their rolling restart puts 300 to 400 robots on a gateway:

| Emulators, which are also robot hosts | rolling-restart (simulator: 99.80) | Other runs |
| --- | --- | --- |
| All 51 | 97.71 | |
| 17 with 4 cores | 99.03, with no episode below 330 robots per gateway | ordinary-day 99.87 |
| 10 with 4 cores | | external-faults 99.37 and 99.12 (simulator: 99.58); one emulator fell behind |

So the whole fleet, whose rolling restart puts about 290 robots on a gateway, should have few emulators, with 8 cores for 100 robots.

## Choice

Robots go to the robot hosts by the rule that already spread their links over the emulators (62472a9). One rule then gives both placements:
the host list decides whether each host emulates its own robots, or a few emulators serve several hosts each. It also spreads the 40 driven
robots, which had shared two hosts and tripled their load.

The cost is a finer division of a shared bottleneck. A simulation of one such slice of `carrier-outage`, with 5 or 6 robots, had 99.8% after
the outage, like the whole. Slices do not suit scenarios that are about the bottleneck's queue.

## A difference that was the emulator's

On one machine, the onset scenarios matched the simulator until 2.8 s after the overload, and then every robot refused most of its video for 0.3 s,
which cost 3 to 6 points. The time followed the event and not the connection: after two samples with refusals, a robot tries a new source port. It keeps
receiving on the old one, but the emulator discarded the old NAT mapping, and with it a round trip of feedback. It now keeps it (ee09fee), and the dip is gone.
With a host list, robots have fixed source ports, so those runs do not exercise the port change.

## What only real runs showed

f9a909e met the onset targets in the simulator, and missed them on real processes: driven video behind a shallow buffer had 94% instead of 99%. A real run
connects about a second before its traffic starts. The simulator starts the traffic before the second path has joined, which gives that path another history.
With `start_s = 1.5` on every flow, the simulator had 93.9% too, and `full-backhaul`'s control fell from 99.5 to 77%, as on real machines. Scenarios for the
sender should therefore also be tried with an idle start, and with a later event.

e56eb1b fixed the cause. These are control and driven video, in percent, of 800 robots on 44 machines, with each backhaul in 8 slices. The network
between the machines added about 6 ms to each round trip.

| Scenario | 83971b5, mean of two runs | e97d34e, one run | Simulator, e97d34e |
| --- | --- | --- | --- |
| shallow-buffer | 98.7, 94.7 | 99.2, 98.8 | 99.5, 99.0 |
| flapping-carrier | 97.0, 96.7 | 98.9, 98.6 | 99.5, 99.3 |
| across-workers | 89.6, 88.0 (one run invalid) | 97.9, 97.7 | 99.4, 99.1 |
| full-backhaul | 78.0, 72.8 | 91.5, 89.5 | 99.5, 99.7 |

## A fleet of daemons

`mpdgram run` could have attached its test applications to daemons as local clients. A client's send identifiers and peers are its own, so the
checker could not have joined them with the logs, and its operators are built on internal interfaces. `benchmarks/daemon_fleet` uses UDP
channels instead, as most users do, and checks only what the applications see.

Its first scenario had 750 robots on three gateways. After one fault, the two survivors were beyond their machines' network capacity, and the run
measured that (80% on time). Two gateways that fail in turn keep each at or below 250 robots. Robots that started before all gateways had put
every driven robot on the first one.

Its tail depends on the machines. Commands stopped for at most 180 ms on one set (62472a9, 5 faults), 308 ms on a second (b5e09c0, 20 faults) and 479 ms on a
third (25b2899, 10 faults). 0c16164 had 255 ms in 5 faults on the second set. Independent UDP probes there had round trips of 60 to 120 ms to the surviving gateway
in the second of each failover, and mostly under 50 ms otherwise.

## The whole fleet

3,000 robots on 162 machines with this placement (9e2005f, one run of each scenario) are in docs/measurements.md. A first ordinary day had
98.28%: one gateway's machine lost 66% of its processor time, just under the limit for a starved host, and its robots had 75%. The attribution
named it, and with a spare in its position the day had 99.86%.

In every scenario the refusals were 4 to 17 times the late datagrams, and two or three gateways had most of them. `delay-jump` and
`rolling-restart` were 0.6 points below the simulator, and the others at most 0.3. That is the tail after a dip that
[dip-recovery.md](dip-recovery.md) shortened afterwards; its effect on real machines is not measured.
