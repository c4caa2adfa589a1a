# In a planned move, the old gateway's datagrams named the new gateway

Found by a model that checked the history under faults. A driven robot moved from a gateway with 70 ms RTT to one with 6 ms, and 17 datagrams of the old gateway's
application arrived with the new gateway's peer and epoch.

**Cause.** A command of the new connection was delivered first. Epochs never decrease, so everything after it was renumbered into the new epoch.

**Fix.** On a robot with an exempt channel, the new connection's commands wait for the old gateway's last application datagram, as that gateway's own datagrams do, and in one
queue with them. They wait before the lease's check, so a release or a preemption treats them as still on their way. After half of its remaining lifetime, a command takes a number of
the old connection instead. A gateway's datagram thus always keeps its peer and its epoch. A robot without an exempt channel holds nothing.

**Tests.** `LeaseEdgeTest.DatagramsOfDistantOldGatewayKeepTheirEpochInPlannedMove`, and a rule in both checkers.

## The sequence number can still be higher (K50)

Three promises meet: a gateway's datagram has the number of its outcome; the deliveries and gaps of an epoch have distinct numbers, which increase for deliveries; and a lost command has
its gap before the next one of its channel. Let a gateway's application send the numbers `n` and `n + 2`, with a command between them, as the first datagrams of a connection. If the operator's leg has lost the
previous command, the gap and the command need two numbers, and one is free. The gateway cannot leave room beforehand either, because a batch of commands may wait at the robot while any number of datagrams pass.

| Way out | Why not |
| --- | --- |
| Commands get a peer and numbers of their own | Programs of 0.5.0 get commands from the gateway's peer, and UDP headers have one sequence |
| A gap takes unused numbers of earlier control messages | It does not cover waiting commands, and a client's gap for a stall or an attachment already includes those numbers |
| Commands wait for a free number | Up to 100 ms for each, after every loss |

`GatewayDatagramKeepsItsNumberAfterGapOfCommands` is expected to fail.

## Order across gateways (K3)

- Epochs after a lost disk and a wrong clock: [no protocol can order them](../epoch-order-without-coordinator.md).
- A gateway that the robot has left as failed may deliver an on-time datagram after the next gateway has delivered a later one. A gateway that is cut off in one direction receives exactly what a healthy one
  does, and gateways share nothing, so it must deliver. The new gateway could only wait until all earlier datagrams have expired, which adds up to their lifetime to every failover.
- Channels pass each other in a planned move and at an operator. One order would make a command with 150 ms wait for a message with 2 s on the other route, so it would be late or dropped.

No code changed for these.
