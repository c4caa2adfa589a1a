# An operator that cannot reach its robot's gateway

Gateways share nothing, so only the robot can close such a partition, by a move. It has to learn which gateway the operator reaches.
The figures are for real daemons with 48 gateways, of which the operator keeps a third, and legs of 50 and 10 ms RTT.

| Option | Pause of the commands | A new takeover | Result |
| --- | --- | --- | --- |
| Try one standby after another, 220 ms each | 0.7 to 3.1 s | Fails | Replaced |
| The same, with the zones taking turns | Over 1 s on paper if the first zone is wrong, and no better without labels | Fails | Not built |
| A standby in every zone | One detection | Every idle robot needs them too | Not built: each costs a handshake, keepalives and state |
| Gateways forward for each other | None | Works | Not built: a new trust relation, and a hop of the deadline |
| A stateless query that only a gateway with a searching operator answers | 0.63 to 0.73 s in 10 faults | 1.4 to 2.9 s in 8 | Kept |

The query is a ping whose identifier depends on the robot's key. The answer is not authenticated, so it only selects the gateway of
the standby, and the robot moves on that connection's notice. An idle robot pays two to six pings per second, and none on a metered path.

## What failed

- With an idle robot asking one of 47 unlabeled gateways per round, one of four takeovers timed out. The round now grows with the zones, up to three.
- An operator whose own downlink failed moved its robot: its idle links still counted as reachable, and its requests still arrived. It now
  searches only at a gateway that has answered during the silence, which costs one round trip.
- The robot started the move while an answer of its new standby was overdue. A drain discards such a standby, so the robot moved to an
  arbitrary gateway 3 s later. It now waits for that answer.
