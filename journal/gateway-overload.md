# Gateway overload: limits at the sender, chosen by the receiver

## Problem

At five times its capacity, a 0.1.0 gateway delivered 5,000 to 9,000 of its 50,000 datagrams/s, and 15% of the
control traffic. It dropped by age, blind to priority, and signalled overload by reporting socket delay as path
delay. So a 100 ms stall also caused 4% of refusals. None of this code ran in the simulator.

## Design

- `LoadMonitor` calls an interval of 50 ms saturated if no read emptied the socket. Throughput is then capacity,
  and the queue's growth gives the demand. After a stall the demand is below the capacity, so a stall needs no
  special case. Socket delay alone will not do: an application that polls every 20 ms has delay and no overload.
- `ReceiveBudget` is that capacity with proportional and integral control of the queue.
- `LoadController` divides the budget by max-min fairness and sends each peer its limit. Only the sender can
  refuse whole frames by priority at no cost to the gateway.
- Weights alone do not protect driven robots: at five times the capacity, 8 shares are 270 datagrams/s, and a
  driven robot sends 800. They may take half of the budget first.

## Steps, in the simulator

`scenarios/stress/gateway-overload.toml`, one seed, datagrams/s from 2 s after the onset. The peak is about
9,400. Steps are cumulative, so a row's gain is its difference from the row above; they were not ablated singly.

| Step | 80 to 94 robots | 200 robots | 235 robots |
| --- | --- | --- | --- |
| Limits on datagrams only | 1,030 | 140 | |
| Probes at most once per 40 datagrams of the limit; debt follows the limit | 9,000 | 6,900 | |
| Capacity also from idle CPU time; slower probing | 8,900 | | 5,900 |
| Acknowledgements after up to 200 ms; probing capped | 9,100 | 7,900 | 6,600 |
| A random cost per batch | 8,900 | 7,900 | 7,400 |
| Final | 9,100 | | 8,100 (230 robots) |

What failed, and the wrong guesses:

- We expected the limit on datagrams to be the main part. Alone it did nothing: late answers made every robot
  probe both paths every 40 ms, and answering kept the gateway overloaded. 170 idle robots sustained that
  without a single datagram, so a saturated gateway sends a limit even if it binds nobody.
- Robots that were limited together sent their next frame together, about 0.7 s later. The budget grew through
  that dead time and then overshot.
- Growing the budget without a cap overshot by a factor of 2.5. A cap of 1.15 times the capacity left one robot
  throttled for 7 s after the overload, because a quiet worker takes no CPU samples. The random search found that.
- One burst of the gateway's own synchronized probes reset the capacity estimate by a third, once per second.
- Releasing the limits as soon as nobody was throttled cycled with a busy loop on the gateway's core: 94.8% on
  time. A limit that only thins the feedback now stays while the load is over 65%: 100% in two runs.
- Releasing them in the lull after an overload, before the remaining robots had learned their higher limits, let all
  probes resume at once, and caused a second overload. Limits now last 1 s beyond the last throttling.
- Starting limits at a projected queue of 50 ms instead of 25 lost 900 datagrams at the onset of a 5%
  overload, against 6.
- Sparing high priority when discarding raised the control traffic of a whole run at twice the capacity, onset
  included, from 98.7% to 99.2%. At five times, reading the packets alone exceeds the capacity, and the onset
  still costs about 0.4 s of all traffic.

## On real processes

A library gateway with 1,200 to 2,500 robots lost 1 to 5% of its control traffic long after the onset. We suspected the
control loop, and then a storm of probes. A trace showed neither: the arrival rate was steady, and the worker paused for
about 20 ms every 250 ms, the period of its log commits, and for longer at irregular times. Each change was run
alternately with its predecessor, on machines whose speed varied by a factor of two.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| Control datagrams waited behind discarded video until 8 ms before their deadline, and the timer was later than that | 40 ms while limits apply | 254 and 409 expired in 6 s | 19 and 7 |
| The receive buffer held about 50 ms, so the kernel dropped every priority before the worker discarded video | 32 MiB instead of 8 | Control 96.4, 98.6, 98.8, 100% | 98.8, 99.95, 100, 100% |

Goodput at five times the capacity is still only 54 to 61% of the peak. The profile with 1,400 or 2,500 connections is
flat, and led by functions that first touch a connection's state, which suggests cache misses. The simulator has no such cost.

## Limits of the model

A simulated packet costs the same whether it is sent or received, and a handshake no more than other packets.
The discard cost of a quarter is assumed. An application that polls without sleeping shows full utilization, so
its gateway declines planned moves, although it is throttled only when it really falls behind.

## Stability on real processes

We had blamed cache misses for the low goodput. A trace of a library gateway with 2,500 robots showed it processing
140,000 datagrams/s at 85% utilization. But the limits doubled in 0.3 s while robots were still following earlier ones.
The queue then reached 100 ms, the throughput while discarding became the capacity estimate, and the cycle repeated.

The roofline: a saturated worker read 290,000 to 340,000 packets/s while discarding most of them, about twice what it
can accept. So five times the capacity cannot be discarded in user space, and the sender has to obey. A socket filter
could discard in the kernel, but would help only in the first 0.6 s, and cannot know which robots are driven. Not built.

Identical runs differ by up to a factor of two, so these are indications.

| Change | Before | After |
| --- | --- | --- |
| A share grows only by the headroom per 250 ms, and discarding lowers the capacity slowly (ec1dade; not separated; library, 2,500 robots) | 59,000 and 64,000/s, control 93.6% | 163,000/s, 100% |
| Headroom also from the unused capacity (1044317; simulated, on time 1 s after the end) | 98.2% | Over 99% |
| A flooding robot is told its packet limit (4cb4bd6; its control on time) | 78% | 100% |
| 64 packets per pass instead of 512 (library, 3,000 robots, three alternating runs) | 57,000, 110,000, 143,000/s | 84,000, 147,000, 163,000/s |
| The same for the daemon with 2,250 robots | 53,000, 55,000, 57,000/s | 33,000, 39,000, 65,000/s |

The last comparison is inconclusive. Its worst runs refused control traffic, most likely because of a mistake: the new
limit on high priority followed the capacity estimate, which is too low after an onset. Now only a long queue lowers
it (851056d). The daemon still misses 99% of control traffic at five times its capacity in two runs of three, where
control alone is two thirds or more of what it can forward. Driven robots were 100% on time in all of them.

At a failover, handshakes and their sequels took half of the survivor's time. The throughput of that moment became its
capacity, and the limits cost its own robots up to 95 datagrams. Now handshakes yield beyond a queue of 12 ms, a growing
queue first only thins the feedback, and throttling waits for a queue of 50 ms while robots connect. With 400 robots,
about what one core could carry on that machine, the survivor's robots still lost 22 to 101 each.
