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

## Five times the capacity, on real processes

A daemon with one core served 400 robots, and at 2,000 lost both aims: 36,000 to 47,000 datagrams/s, and 86 to 99.7% of
control. The limits did work. The robots sent only their 42,000 control and driven datagrams/s, and those filled the core.

### The roofline

From profiles and packet counts of 0c16164 with 2,000 connections, on a busy machine. Every access to a connection then
misses the cache and the TLB, at about 0.25 µs each. The shares of user space are estimates from a flat profile.

| Work | Kernel, µs | User space, µs | Per second | Cores |
| --- | --- | --- | --- | --- |
| Discarding a packet | 1.5 | 1.5 | 400,000 offered | 1.2 |
| Serving a single datagram | 9 (1.5 to receive, 7.6 to forward) | 7 | 42,000 | 0.67 |
| A feedback packet, with its timer | 11, with loopback's delivery | 9 | 12,000 | 0.24 |
| Other timers and sweeps | | 3 and 0.4 | 10,000 to 40,000, and 56,000 | 0.05 to 0.14 |
| A further datagram of a burst | About 5 | About 3 | | |

So discarding cannot keep up, and single datagrams cannot exceed 62,000/s even without any feedback. The aim of 60,000/s
needs less overhead and cheaper datagrams. Only the sender can make them cheaper, by sending them together.

### Changes

| Change | Gain by itself |
| --- | --- |
| No timer for a missing frame under a limit. It never sent anything there | With the next row, 22,000 to 53,000 timers/s became 12,000 to 20,000 |
| A connection that sends nothing is maintained every 2 ms per connection, from 200 ms to 1 s | 8,000 of those timers/s |
| Prefetching the peers of a pass and the sessions of a sweep | Those functions were 7% of the profile. Not visible in the goodput |
| One acknowledgement per 16 datagrams of the limit and 400 ms, instead of 8 and 200 ms | See below |
| A limit that changes by a factor of 1.5 is reported with the next datagram | See below |
| A stream of single datagrams waits up to 26 ms for a burst, in place of the hold for a confirmation | See below |
| Ordinary packets are discarded at 50 ms at once, if robots have been throttled for 1 s | Not measurable: control 99.3 to 100% before, 99.6 to 100% after |

Each of the three by itself. Simulated goodput is the mean of 12 seeds at five times the capacity; the simulator's packets all cost the same,
so bursts gain nothing there. Real goodput is that of three runs with 2,000 robots at ce7593b, on an idle machine whose speed varied.

| Build | Simulated goodput | On time in the second after the end | Real goodput, 1,000/s |
| --- | --- | --- | --- |
| All | 4,385 | 58.8% | 53, 58, 73 |
| With the earlier acknowledgements | 4,219 | 58.1% | 65, 76, 80 |
| Without the prompt report | 4,357 | 54.6% | |
| Without bursts | | | 61, 64, 74 |

**The real runs show no gain for either change by itself**, and the complete build was the slowest. It ran directly after the test with
400 robots, and the others by themselves, which we did not control for. Bursts do raise the capacity for hundreds of robots: 600 now get
103,000 to 118,000/s, where 400 got 74,000 to 79,000.

In runs that disturbed each other, no change gave 38,000 to 47,000/s, the first three 35,000 to 44,000, and those with the bursts
39,000 to 52,000. Control alone still filled the core, so that little video was admitted. All changes together (9fda126) gave 85,000, 106,000 and 106,000/s on
an idle machine, and b9a9d56 gave 74,000 to 111,000 in four runs. **Missed:** in the last series the goodput was 66, 72 and 91% of that with 400
robots, against an aim of 75%. With 3,000 robots, five times the new capacity, control alone exceeds the core, and 67 to 86% of it is on time.
That is the roofline of single datagrams on UDP channels. In release 0.3.0, one core had a goodput of 100,000 datagrams/s at 400,000 offered and 52,000 at 600,000, with 100% and 83% of the control traffic on time. The library had 158,000 and 99.95% at 600,000.

The price is paid only under a limit: video waits up to 26 ms, and a failed path or gateway is noticed up to 200 ms later than before.
Driven robots form no bursts, and their limits are too high to space their acknowledgements that far.

Tried, or rejected:

- Huge pages for the heap: user time over kernel time went from 0.97 to 0.94, which is noise. The host's pages may be small.
- Bursts only while the limit is below the offered rate. 400 robots then alternated between bursts and refusals, at 95 to 97% on
  time. With bursts under any near limit they are 100% on time.
- A random cost for each datagram averages out over a burst, so robots that were limited together would stay in step. It is drawn once per burst.
- At first the rate of datagrams decided whether they wait for a burst. Frames of seven separate calls then waited 26 ms for nothing, also under a limit
  that only thins the feedback: 3,000 robots on 6 workers had a median latency of 28 ms, where the p99 of 449e8c0 was 6. Now the calls for one frame count as one.
  Alternating with 800a823, the median was then 1.4 and 2.9 ms and the p99 12 and 25 ms, for 6% more CPU time and 99.6 to 99.9% on time instead of 99.8 to 99.9%.
  A third run gave no result within 20 s, for an unknown reason; 57 shorter runs all ended. The goodput of 2,000 robots on one core was 100,000 to 112,000/s, against 83,000 to 95,000.
- Holding control traffic for a burst was not tried. It would need 50 ms.

### The gateway's limit looked like a throttled flow

A path whose datagrams are refused for 4 s changes its source port. So every throttled robot did that on all its paths, 4, 10 and 22 s into an
overload, and the gateway validated each new port. Now a sample does not count if the connection sent half of the gateway's limit or more.
Ignoring samples under any limit gained the same, but would hide a carrier's policer while a limit only thins the feedback.

Simulated, with a capacity of 5,500 packets/s and 16 s of overload, three seeds: the goodput rose by 1.5% with 50 robots, and by 4 to 6% with 125.
The worst seed's control traffic went from 99.6 to 100% on time.

### Recovery: the gateway's drops looked like a policer

With the change for [pauses](gateway-tail-latency.md#retries-after-a-pause), `GatewayLoadTest` found 98.8% on time one second
after an overload. Earlier attempts assumed that the shares grew too slowly. A trace showed a share of 725 for robots that
needed 200. The refusals came from single robots' congestion control, and vanished when its policer model or its loss limit was
disabled. The gateway had discarded their packets at a steady rate and without any queue on the path, which is how a policer
looks. A driven robot was 93.7% on time for the same reason. Which robot fitted a bucket was chance, so any change could fail the test.

The Receive Limit option now has a flag for 600 ms after a discard or a queue of 50 ms, like DCCP's Drop Code 2. Losses in such
feedback still cause loss hints, but no rate limit, lossy path or MTU search. Over 12 seeds, the worst second went from 98.2
to 99.8%, and the worst driven robot from 93.7 to 100%. Ignoring losses under any limit would need no flag, but a limit
that only thins the feedback can last for hours.
