# Fleet monitoring

## Problem

With every robot offline for 240 s, no alert fired: all rules were ratios of traffic or of paths, and both were gone. A total
outage of one carrier stayed pending for 18 s, because a failed path is removed and then left the count. The rules had been
tested only on invented series, which shared the rules' wrong assumptions. No gateway metric named a robot or a carrier, and a
robot's byte counters restarted with each subflow (253 kB against the kernel's 636 kB).

## Series per robot

| Option | Assessment |
| --- | --- |
| None, as in 0.2.0 | Constant size, but finding a robot takes `status` on every gateway |
| Health as a label | Every change of health starts a series. Not built |
| Health as a value, and paths by name (chosen) | 9 series per robot of two paths. One gateway with 3,000 robots: 27,095 series, 1.6 MB, 110 kB compressed |

Each gateway exports the whole robots file, which is half of a fleet's series. Exporting it from one gateway would need a
setting, and would lose the absent robots when that gateway is down.

## Byte counters

| Option | Assessment |
| --- | --- |
| Differences between the status snapshots | Loses up to 5 s of each subflow that ends, and all standby connections. Not built |
| Count at the socket | Exact on a robot, but a gateway's socket knows no robot. Not built |
| One `UsageMeter` per robot name, which reads a subflow's counters when sampled and when the subflow ends (chosen) | No work per packet, and one mechanism for both ends. After a modem flap and a gateway restart: 591,952 bytes at the robot and 591,516 at the gateway, against the kernel's 592,528 and 592,360 |

The meter's table of 8 names also bounds the `path` label, over a gateway's whole lifetime.

## Rules

- A gateway that never saw a robot's failed path cannot report it, so a rolling restart would resolve a carrier's alert. The rule
  therefore counts the paths that any gateway saw in the past hour. A rule that refers to its own previous value would remember
  without limit, but would alert for ever after a path is renamed.
- `unknown` outcomes were counted as command misses. They are intended for an application in a container, so the rule now
  uses loss hints, and a separate rule covers robots that confirmed earlier in their connection.
- A rate window as long as `for` lets one burst fire an alert. Each window is now shorter.
- The first run against a real shared queue showed that `has_shared_bottleneck` is set for about 4 s and then clear for 6 to 20 s.
  The rule `count > N for 2m` fired in one of two runs at 20 times the speed. It now takes the maximum over a window.

`tests/e2e/test_alerts.py` divides every duration of the rules, and the scrape interval, by 20. The daemons' own timeouts do not
scale, so a restart is 20 times as long for the rules as in production.

## Zones and their capacity

A warning needs each gateway's load and capacity in one unit, and gateways share nothing.

| Measure | Result |
| --- | --- |
| Robots per gateway | Not built: a driven robot sends 15 times as much as another |
| The load controller's utilization and CPU share | Not built. It is sampled by the socket reads, which a quiet worker omits |
| The workers' CPU time over their cores, and connections over `max_connections` | Chosen. It needs nothing from the core |

A worker batches more under load, so its CPU time grows more slowly than its traffic, and the estimate errs towards a warning. It omits the softirq, and other processes on the same cores.
The threshold is 90%, because a review saw survivors with just enough capacity fall to 12 to 19% on time during the failover.

Prometheus sums the real figures by region and zone. A gateway's status knows only its own load, so it scales that by the weights in its list.
Both assume that robots stay in their region while it has another gateway. For the same reason, `GatewayUnreachable` now compares an empty gateway only with its own region:
robots prefer near gateways, so a far region is empty in normal operation.

A gateway that is down has no labels, so the recording rule `instance:mpdgram_zone` repeats its own previous result. `last_over_time` would have ended `ZoneDown` after its window.

The rules for release 0.3.0 are gone, because 0.5.0 upgrades from 0.4.0.
