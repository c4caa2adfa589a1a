# Naming starved hosts

## Problem

Three runs of 3,000 robots on 210 shared virtual machines were 96.9 to 97.5% on time, against 99.7% simulated, and
all were marked valid. One emulator host had lost three times as much processor time to other tenants as it used.
The report had only fleet-wide sums, so it could not name that host.

## Options

| Signal | Result |
| --- | --- |
| Misses per host | Reported, but not the criterion. A carrier outage for robots 0 to 799 gives a quarter of the robot hosts more misses, and a starved emulator spreads its misses over every robot and gateway host |
| Steal time | A criterion. It needs a hypervisor that reports it, and misses contention inside the machine |
| Lateness of the supervisor's 10 ms timer | A criterion. It is the same for every role, and already detected pauses |
| Busy time | Reported only. Hosts on one machine share it: it was 91% for all nine, with 99.8% on time |
| Dropping a starved host's robots from the figures | Rejected: the result would describe a fleet that did not run |

## Measurements

36 robots of `fleet/ordinary-day` on nine loopback hosts, three per role (da1427b). One host was confined to a core on
which a real-time process ran for 150 ms of every 400 ms, during 20 of the 30 s. Only that host was named.

| Starved role | Its time in stalls | Its on time, % | Median host of the role, % | Fleet, % |
| --- | --- | --- | --- | --- |
| Emulator | 24.7% | 83.41 | 99.89 | 94.43 |
| Gateway | 25.4% | 91.64 | 99.89 | 98.44 |
| Robot | 25.8% | 99.22 | 99.89 | 99.69 |

The starved robot host also skipped a tenth of its offers, which are not misses.

A first attempt gave a host the idle scheduling policy beside a busy loop. Its supervisor stalled for 15.7% of the
time, but its emulator did not, probably because each child has a session, and so a scheduling group, of its own.
The host was named without a single additional miss. The supervisor's timer is a sample of the machine, not of each process.

## Calibration on virtual machines

The first limits were estimates: 2% of the time in stalls, and a third of the requested time stolen. On shared virtual
machines (0c16164 to 62472a9, about 1,000 host-runs), the steal limit made four of five good runs invalid:

| Host | Stolen | Stalled | Its on time, % | Fleet, % |
| --- | --- | --- | --- | --- |
| 2 cores, 19 robots | 38% | 0 | 99.90 | 99.89 |
| 1 core, 5 robots | 51% | 0.2% | 99.91 | 99.81 |
| 1 core, 5 robots | 5% | 1.4% | 99.82 | 99.44 |
| 2 cores, 11 robots | 44% | 0 | 99.10 | 99.56 |

Steal time was high on hosts that were mostly idle, probably because each wakeup waits briefly for a physical processor. The limit is
now two thirds, which still names the host that had 75%. No host reached the stall limit, and none was clearly starved, so both
limits are checked only from below there.

One host with 4 cores emulated the links of 100 robots, fell up to 711 ms behind, and had 95.5% against a median of 99.5%. It had no stall and
6% steal time, and the run's 0.87% of late packets were within the limit, so the run was valid. A host's share of late packets does not predict its
misses (9.1% cost nothing, 6.6% four points), but its greatest lateness does: up to 120 ms cost under a point, with one exception in 690. A host is
now also starved if its emulator is over 300 ms late.

The largest losses had no stall and no steal time at all: they came from the network. See [fleet-placement.md](fleet-placement.md).
