# Upgrading a fleet across a wire version

## Problem

Wire version 2 cannot talk to version 1, and no old protocol code is kept. A fleet still has to be
upgraded while its robots work.

## Options

| Option | Result |
| --- | --- |
| All gateways first, or all robots first | Not run: every robot is disconnected until the other side follows |
| A second set of gateways on other ports | Not run: every robot's settings would change |
| Split the gateways, and let a robot find those of its version | Chosen. It needs only the rejection and the drain that 0.1.0 has |

## Measurements

12 gateways and 12 robots as processes on loopback, 100 uplink datagrams/s each, on a machine with a load
average of 40 to 60. Each daemon was restarted with the new program and its old state. Three runs per row.

| Order | Datagrams lost while a gateway restarts | Longest interruption by a robot's own restart |
| --- | --- | --- |
| 6 gateways, all robots, 6 gateways | 0, 0, 0 | 0.70, 0.85, 1.80 s |
| Rounds of 2 gateways and 2 robots | 0, 0, 0 | 1.67, 3.40, 0.79 s |
| The same, with the change below | 0, 0, 0 | 0.33, 0.36, 0.35 s |

The wrong guess was that a rejection sends a robot to its next gateway at once. A version rejection
cannot be authenticated, so the attempt continued for 1.5 s, and four of them blocked the search. Such an
attempt still continues, because the rejection may be forged, but it no longer counts towards the
limit of four, and the next one starts at once. About 0.25 s of what remains is the old process's shutdown.

## The Debian packages

In a minimal Debian 12 system, `apt` replaced both packages of 0.3.0 with those of fbda4e4f, went back, and upgraded again. The daemons carried datagrams during
and after each step. Edited settings, keys and their permissions stayed, the Python example of 0.3.0 ran, and `events` and `reconcile` read the mixed logs
without a contradiction. The system had no running systemd, so the units' commands were restarted directly.
