# A second process with the same key

Two reports had one kind. A gateway's replica answered a join with a stateless reset, and the robot reset a healthy connection 10 to 19 times in 12 s (30 to 74% on time).
Two operator processes with one key superseded each other for ever, and 51% of the commands were lost. In both, a process that lacks a connection's state was taken for
the successor of a crashed one. No message named the cause.

The new process can state that it is another one: a reset does so, and a Request now carries a random *instance*. It cannot state that the earlier process has ended. Only that one can show
that it has not, by acknowledging a packet that was sent after the other process appeared. `DuplicateDetector` applies this rule at both ends.

## At the robot

| Option | Result |
| --- | --- |
| Believe a reset only from an address that has carried the connection | Fails behind a load balancer, where both processes have one address. A restart at a new address takes the 4.2 s timeout |
| Probe after every reset | Delays every restart by 250 ms |
| Believe a reset on a subflow that the gateway has answered from that address, and probe after any other | Chosen |

A load balancer that moves an open subflow to a replica still costs one reset. The next connection's join then proves the duplicate.

## At the gateway

| Option | Result |
| --- | --- |
| The newest process wins, and the displaced one is rejected | No delay for a restart, but a stray process ends a takeover. With a supervisor that restarts the loser, the loop remains |
| A successor names its predecessor, from the state directory | A copied disk names it too, and a lost disk cannot |
| The working connection wins | Chosen |

A predecessor that has been silent for 1 s is replaced at once, which covers the packaged unit's `RestartSec=1`. Otherwise the gateway probes it, and tells the new process when to repeat its Request: after
the slowest path's round trip and 50 ms of silence. A process that was proved to be a duplicate needs a second of unanswered probes, so that its retries cannot hit a short outage or stall.

A model that tested operators found that a process which starts while its predecessor shuts down was taken for a duplicate. A switch between robots then took
1.5 to 2.3 s instead of 0.2 s. So for its first second, a new process is only told to repeat its Request, every 50 ms.

On paths of 30 and 70 ms, an instant restart connects after 0.2 s instead of 0.06 s. A first version answered with a cookie and left the timing to the Request's retransmissions, which took 0.3 s.
It also protected standby connections. A copy of a driven robot then connected nowhere, and no operator learned of it.

Gateways share nothing, so a rejected robot connects to another gateway. A [takeover](robot-identity.md) still tells the two apart. A gateway that has rejected one says so in each lease status, because the connected one may be the copy. An operator's connections share one instance, because
two of them reach the same gateway while its key and address change.

The tables' other options were rejected on paper. The tests are `GatewayReplicaTest` and `DuplicateRobotTest`.
