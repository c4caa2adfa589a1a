# A load generator: the simulator's hosts in real time, against gateway daemons

## Problem

The target has 12,000 robots, 400 operators and 36 gateways, and its histories must be checked. `mpdgram run` gives each robot a log thread, a state directory and several descriptors, and relays each packet
through an emulator process. It has no operators, and its gateways are library programs without the relay. `benchmarks/daemon_fleet` has daemons, but a process per robot and a weaker checker.

## Options

| Option | Result |
| --- | --- |
| Add operators and daemons to `run`'s robots | Not built. Each packet crosses the kernel twice, and 12,000 logs sync four times per second |
| Robot cores on sockets, with traffic of their own, as in a review's prototype | Not built. It has no links, so a failover would be too fast, and it needs a second checker |
| `SimulatedHost` and `VirtualNetwork`, with sockets in the place of the gateways | Chosen |

A generator processes a window of 1 ms once it has passed. A gateway's packet enters its link at the kernel's timestamp, and an uplink packet is sent when it leaves its link.
So the robots, operators, events and records are the simulator's, and a new kind of operator needs no code here. The hosts, clock mapping, archives and report are those of `run`.

A robot in virtual time is always punctual. If its generator lags, that acts as delay on the uplink, and is counted as an emulator's lateness. A run with over 1% of its packets 5 ms late is invalid.
The robots' logs are simulated, so a power loss can be tested only at the gateways, which have real ones.

The runner starts the daemons itself, instead of using running ones: the checker needs a recording client on each gateway's host, the times of its kills, and its log.

## What failed

All robots of a generator first booted at time 0. With 3,000, the generator never caught up, and was killed at the end without any history. Robots now boot one per window, and only while the lag is under 50 ms.
A lag of 15 s ends the generator with its cause, after it has written its histories.

## Figures

The host had a load of 100 to 250 on 32 cores, so the costs are upper bounds.

| Case | Result |
| --- | --- |
| 500 robots at 5 datagrams/s, `load` against `sim` | 25,354 against 24,888 uplink packets, and the same robots per gateway. The generator took 0.38 cores |
| 2,000 such robots in one generator | It fell 15 s behind |
| 150 robots at 200 datagrams/s | 27 µs per datagram in the generator, and 18 in the daemons |
| `zone-loss.toml` with 60 robots | No violation. The longest gap was 203 ms for commands, and 304 ms for any robot. Invalid: 12% of the packets were late |
| The same after the changes of placement, with observers | No violation. 71 ms for commands, and 244 ms for any robot. Invalid: 6% were late |
| An earlier one with 120 robots | No violation, and 70% on time. Invalid: 65% were late |

A generator is one thread, so it carries hundreds of busy robots, and not thousands. A host runs one for each core that it can spare.
