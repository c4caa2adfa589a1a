# Gateway balance

## Problem

A robot stayed with any gateway that worked. Twelve gateways that started 1 s apart ended with about 1,950 of 3,000
robots on the first, and a rolling restart left 493 on one and none on another. The target is 1.3 times the mean
within 30 s, without a coordinator or shared state.

## Options

1. **Return to the first gateway of the rendezvous order.** Not built. It inherits the hash's spread, about 1.17 at 100
   robots per gateway and over 1.3 for small fleets. Driven robots must stay, so 40 of them on the first gateway of a
   fleet of 1,200 would make 1.37. It would also undo every move off an overloaded gateway.
2. **Robots carry the counts.** A gateway invites a robot and tells it its count. The robot puts that into a Request
   to another gateway, which compares it with its own. Chosen; shedding under overload uses the same message.

| Measurement | Before | After |
| --- | --- | --- |
| 3,000 robots on processes, 20 s after the last of 12 staggered starts | 1,951 to 0 | 277 to 223 |
| The same, 20 s after a rolling restart | 493 to 0 | 271 to 218 |
| Simulated, 1,200 robots, most over mean after 30 s: staggered; rolling | | 1.11; 1.09 |
| Wire overhead at 10 datagrams/s of 200 bytes, 25 robots per gateway, first minute | 1.25 | 1.32 |

## What failed

- A fixed ratio of 1.25 between two counts moves robots needlessly in small clusters: 12 and 8 is only 1.2 times the
  mean. The rule now estimates the mean from the number of gateways.
- Invitations were retransmitted like any Request. While a gateway was down, half of the robots were waiting for it
  with the same outdated count, and five of ten moved where two should have. An invitation now goes to each gateway
  once, within 500 ms.
- Invitations are control packets, which kept a connection with 67% loss alive for 6 s without revealing a tail loss.
  The random search reported the missing gap. That timeout is now 4.8 s.

Comparing the counts of single workers would have avoided the one counter that workers share, but with eight workers
and few robots, a difference of two robots per worker is too coarse.

## Operators

Operators connect to every gateway and counted as robots, so 4, 4, 1, 1 and 1 robots looked balanced. They no longer
count, and get no invitations (b14bf6a). 11 robots on 5 gateways now end with at most 3 on one.

## A stale capacity

Five seconds of competition for a core left a capacity estimate that was trusted for five minutes. Two gateways stayed
at 156 and 484 robots, 91% on time.

| Option | Assessment |
| --- | --- |
| A shorter lifetime with backoff | A gateway that is really limited would be overloaded again and again. Not built |
| Discard the estimate once the worker uses more CPU time than it had | Not enough alone: the estimate keeps the worker from getting that much load |
| The run-queue delay in `/proc` | Omits steal time. Not built |
| The mean wait of packets in the socket (chosen, with the second option) | Shows every kind of competition. A quota causes no wait until it is exhausted, so it is read from the cgroup, and a reset that proves wrong is not repeated |

The same test now ends at 347 and 293 robots, 98.5% on time on a busy machine.

## Load and weight instead of counts

A driven robot with four cameras loads a gateway like 15 to 30 others, and the list's weights affected only the first choice. Offers now carry datagrams per second.

| Measure | Assessment |
| --- | --- |
| Utilization | Not built: it is not linear in traffic, a polling application has 100%, and it has no share per robot |
| One average per gateway | Not built: it lags each move, or is noisy with key frames |
| **A sum of averages per robot, over 4 s** | Chosen. A robot takes its load along at once, and an accepted one counts before it arrives |

The loads must differ by 1.5 times the robot's, where counts had to differ by two, so noise reverses no move. Each robot adds 20, so idle fleets balance as before.
The robot supplies the weights, since a gateway need not know its own entry. In `scenarios/zones/uneven-load.toml`, the highest load per weight is 1.20 times the mean, while the
highest count is 1.48 times the mean (seed 1). Eight simulated fleets with equal traffic made 4 to 9 moves each, against 4 to 7 before.

A robot moved 1.5 s into an overload of its backhaul, in the pause after the first reductions. It now declines for 2 s after any congestion.
