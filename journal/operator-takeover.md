# Operator takeover without a coordinator

Two operators must never drive one robot, gateways share nothing, and a robot can move at any time.

| Option | Why not |
| --- | --- |
| The gateway holds the lease | After a move, the new gateway does not know the holder |
| The operator searches for the robot after each move | Adds failure detection and a handshake to every outage |
| A second connection from the robot to the operator | The operator must be reachable, and video crosses the uplink twice |

These were rejected on paper. In the design that was built, the robot holds the lease, and the
operator stays connected to all gateways and repeats its request to each. The robot starts every
connection by naming its holder, so the new gateway relays without waiting for a round trip.

Relayed datagrams carry the robot's epoch and sequence number, because the operator must not deliver
an old gateway's datagram after a new one's. All of them use one priority, since priorities would
reorder them. The 19-byte header would have made a takeover break payloads above 1,381 bytes, so
those were split in two until the core could carry messages.

## Measurements

Processes on a busy 32-core machine: three gateways with two workers; emulated robot paths of 15 and
35 ms, and 10 ms to the operator; 50 commands/s and 300 video datagrams/s. The time from starting
the command to holding the lease was 145 to 192 ms. Longest time without a delivery, in ms:

| Fault of the robot's gateway | Commands | Video |
| --- | --- | --- |
| None | 47 | 37 |
| `SIGKILL` | 654, 680, 683 | 648, 661, 662 |
| `SIGTERM`, first version | 217, 575 | 218, 558 |
| `SIGTERM` | 81, 87, 100 | 35, 35, 37 |

In the first version, an endpoint with no other gateway left a draining one at once. Each of the
operator's endpoints has one gateway, so the operator left up to 500 ms before the robot did. Such
an endpoint now stays for one second. The three or four commands still lost per drain match the
time that the operator needs to learn of the move.

## Commands within 300 ms of a gateway crash

Once a robot moved in about 240 ms ([failover-rule.md](failover-rule.md)), commands were still late: the
operator learned of the move from the robot's first status, which costs a round trip over both legs. Times from
`SIGKILL` to the first arrival, nine runs each of the setup of `benchmarks/takeover.py`:

| Design | Commands (ms) | Video (ms) |
| --- | --- | --- |
| The operator follows the robot's first datagram | 313 to 355 | 271 to 309 |
| The next gateway announces the robot's standby connection, and commands wait there | 269 to 313 | 274 to 315 |
| Also the status before the robot's held frames, and the rebuilt sender (not separated) | 254 to 281 | 251 to 282 |

Sending each command to all gateways during a silence would be simpler, but duplicates datagrams. Sending on
the standby connection itself would save another round trip of the robot's leg. It was not built, because a
cancelled move would leave outcomes of a connection that never had a `Connected` event.

Forwarding before the robot's status had two consequences. The gateway can no longer check who holds the lease,
so it hides the holder's session from other operators. And a waiting command can be overtaken through the old
gateway, so commands are numbered, and the robot drops one that is older than a command of an earlier
connection.
