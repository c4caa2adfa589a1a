# A queue in front of a gateway

## Problem

On virtual machines, a few gateways lost 60 to 78% of their processor time to other tenants. Their network then queued, where no socket shows it.
Their robots were 18 to 75% on time over a whole run, while other gateways had room ([the runs](target-fleet.md#the-third-series)).

The simulator reproduces that with `ingress_pps`. Congestion control keeps such a queue short of any loss, so the robots refuse datagrams, and the [loss monitor](lossy-gateways.md) sees nothing.
The gateway's load even falls, so it *accepts* robots for balance. If the queue does overflow, all robots leave, overload the other gateways, and those lose theirs in turn.

## Options

| Option | Assessment |
| --- | --- |
| Count delayed datagrams as lost | Not built: it empties a gateway that has only a small surplus, which is the cascade above |
| Each robot compares its gateway's present round trip with another's | Not built: pings from every congested robot, and the gateway would still accept others |
| Treat the delay as the socket's queue, and throttle | Not built. It would also protect driven robots during a failover's burst, but the limits are computed from processor time, and a shared tower would be throttled twice |
| **Shed the surplus, and remember the load** | Chosen |

The gateway already measures each subflow's queue delay, to find shared bottlenecks. If 70% of the robots with several paths have 10 ms on all of them, it declines offers.
If that lasts for three sweeps, it sends the offers of an overloaded gateway. A departure shows that the queue is not every gateway's, and limits the load to 90% of the present one for 20 s.

## Results

Simulated: 120 robots, 12 of them driven, on six gateways that each need about 3,000 packets per second. Runs of 20 s, and 30 s for the crash. Means of four seeds. Cells: percent on time of all datagrams; of commands.

| Limit, packets per second | Before | **Chosen** | Also no loss measured in a queue | Twice as many offers | Shedding outlasts the queue |
| --- | --- | --- | --- | --- | --- |
| One gateway 3,000 | 99.2; 99.6 | 99.6; 99.6 | | | 99.6; 99.5 |
| One gateway 2,000 | 97.5; 98.9 | 98.9; 99.0 | 98.8; 97.9 | 98.8; 99.0 | 99.1; 99.0 |
| One gateway 1,000 | 98.0; 97.8 | 98.1; 98.0 | 97.3; 95.8 | 98.1; 97.9 | 98.1; 98.0 |
| Two 2,200, the others 5,000 | 92.0; 97.0 | 96.7; 97.8 | 95.8; 95.7 | 95.8; 97.7 | 96.5; 97.8 |
| Four 2,200 in turn, for 3 s each | 79.0; 84.8 | 87.6; 92.0 | 93.7; 95.3 | 87.0; 90.4 | 85.6; 89.9 |
| All 4,700, and two crash for 5 s | 86.3; 91.7 | 91.9; 95.0 | 92.7; 96.0 | 92.5; 95.4 | 91.3; 94.9 |
| All 2,700 | 36.5; 45.5 | 68.4; 93.0 | 71.2; 89.9 | 64.4; 92.1 | 67.2; 93.3 |
| None, but all paths share one overloaded tower | 76.3; 99.9 | 76.8; 99.9 | | | 76.5; 99.9 |

The variants were compared on the same four seeds. Not measuring loss avoids the quarantine after brief dips, but only loss moves driven robots, so their commands suffer ([patch](patches/ingress-variants.patch)).
With the last variant, the tower caused 30 moves instead of 13.

On real daemons on a busy host, 48 robots had a `tbf` before one of three gateways for 20 s. At 60% of the need, the loss monitor emptied that gateway within 2 s, before and after (three runs each).
At about 90%, no robot left before: 94, 94 and 97% of all datagrams arrived. Afterwards it was 95, 98 and 100%, and the first robot left after 14 s in one run. The runs had other stalls and different initial loads, so they show little.
A model that tested the change with 18 robots found no gain. Another found that four robots leave within 2 s, and three not at all.

## What remains

- With three gateways and a limit just below the need, the senders drain the queue so often that it seldom counts as lasting. Eight seeds had 93 to 100% from 6 s after the onset, against 89 to 99% before.
- Where three gateways all have a queue, the seeds without a cascade lose up to 3 points to useless moves.
- Nothing acts within the first 750 ms, so a failover's burst still delays the survivors' own robots.
- Robots with one path are not counted.
- After the 20 s, the balance refills a gateway that is still slow, and its robots leave again.
