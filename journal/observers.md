# Observers, and requests for robots that are elsewhere

## The problem

Only the holder of a lease could read a robot. Each operator sent 10 requests per second to every gateway, and each request made a leg on every worker:
1,000 operators whose robots were elsewhere cost a gateway 1.2 to 1.4 cores. But that broadcast is why a failover needs no round trip to the operator.

## Finding a robot

| Option | Failover | Cost | Verdict |
| --- | --- | --- | --- |
| A directory between gateways | The operator must ask again | Gateways would share state | Not built |
| The status names the standby | Free at the standby, a round trip elsewhere | An undriven robot has no standby, so an observer would lose data in each planned move | Not built |
| Robots' workers broadcast their arrivals | Free | A message per worker and connection, which a full queue loses | Not built |
| **Requests are parked in a table that the workers share** | Free at any gateway | A lock and a lookup per request. One request per robot, gateway and 30 s | Chosen |

A parked request is a subscription and nothing more, because it may be 70 s old. `search --observers` found three bugs in that, each in about 1 of 1,000 scenarios:

- **Seed 930.** A robot that returned within 3 s found the request in its leg, so nothing renewed it, and its observer waited for 30 s. An arrival now always renews and answers.
- **Seed 5,255.** An observer that was paused for the first 3 s missed every answer. The answers now continue until it responds, without the datagrams.
- **Seed 5,897.** The gateway hid the session from the holder, because the parked request had that of an earlier takeover. The holder gave up its lease. The name alone now decides.

On real daemons, 1,000 idle operators cost a gateway 0.13 core, against a goal of 0.1.

## Fan-out

A batch is encoded once, and its bytes are shared. It names its robot by a 56-bit hash of the name and the instance, which the gateway computes: a name would not fit a 1,358-byte MTU,
and a number per subscriber would need a copy. Each worker gets one message with a shared list of its observers. Only the send queue copies.

## An observer changes nothing

| Path of influence | Decision |
| --- | --- |
| Receipts | None. A first version marked a datagram `forwarded` if only observers read it. A model that recorded histories showed that this hid a dead application, and reported datagrams that nobody got. The cost: `reconcile` can say `not_delivered` for a datagram that an observer read |
| Receipts at a grant | The first version dropped the receipt when a datagram arrived for observers only. If the grant came before the batch's end, the holder read a datagram that the log called a gap (seed 212). The choice is now made per batch |
| Keyframes | A `LossHint` would hit only one camera, but counts towards the sink's stall reports, which the driver sees. So the gateway toggles `ReadChannels`, once per second for all observers |
| The robot's link | Observers' requests are forwarded only while nobody else's are. A channel that only an observer reads does take capacity |
| Queues | Observers may fill half of a worker's queue, and get `low` on a leg that also drives |

`ObserverTest.SlowObserverChangesNothingForDriver` has an observer with a tenth of the needed rate: the driver loses nothing, and its 99th percentile moves by under 1 ms.

## Commands

The gateway copies the confirmed holder's commands, since an echo from the robot would cost uplink. Each grant is its own stream, so a loss at the very end of a grant has no gap.
Commands and datagrams share the state of open batches, because a command otherwise came inside a frame that was released early (seed 8).
