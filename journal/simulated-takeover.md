# Takeovers in the simulator

## Problem

In 0.2.0 the takeover logic was part of the daemons, so only process tests reached it, one hand-written order of
events at a time. Its faults needed three or four coinciding events.

## Design

0fab376 moved the logic behind two interfaces without I/O, `Host` and `WorkerBus`. A command is now decoded once
per daemon, and a gateway's workers exchange typed messages. A model of the lease in the simulator would have been
less work, but would not have found faults in the real code.

The takeover has a checker of its own. The existing one reasons about one connection's epochs and sequence numbers,
which a relay replaces. The new one sees only what applications offered, received and were told, and who believed
that they held the lease.

A planned move is blamed for a miss only on lossless links, without another event nearby, and if the flow misses
nothing in the 0.7 s before and after. Otherwise an overloaded flow would count against the move.

## What the search found

`mpdgram search --operators --count 2000` at d626f89, before any fix, failed 660 scenarios. Seeds name scenarios of
that commit's generator.

| Violation | Scenarios | First seeds |
| --- | --- | --- |
| The robot obeys a gateway's application after a restart, during a takeover | 252 | 11, 19, 22 |
| A planned move loses a gateway's datagram | 172 | 4, 16 |
| A planned move loses an operator's command | 120 | 44, 56 |
| A planned move loses a robot's datagram | 112 | 24, 48 |
| A preempted operator drives again | 2 | 1337, 1949 |
| A second operator drives | 1 | 1466 |
| A closing daemon does not report its last outcomes | 1 | 242 |

Operators' faults were rare, because most scenarios have a network too bad for two takeovers. A quarter of the seeds
now have a quiet network with many operator events. Of 500 such scenarios, d626f89 undoes a preemption in five (505,
749, 1293, 1393 and 1737 of the generator in 80ebb72), and has a second operator in two (1393 and 1597).

[Final preemption](final-preemption.md) alone left 402 of the 660, and [lossless moves](planned-moves.md) left 7.
The search also found a busy loop in a driven robot's probes, a flow with a long lifetime that CCID 2 refused, and
a link rate that was estimated from pairs of small packets.

## A lease that ran out in transit

A search with more faults on the operators' links reported `second_driver`. An operator's link returned just as its lease expired at the robot.
The first status still had a few milliseconds left when it was sent, and none when it arrived. The operator took the lease for held, and the
renewal came before its next tick, so it never reported the 8 ms in which the robot obeyed a gateway's application. The operator now applies
the expiry before each status, and to the status itself (4dd061e). That scenario failed 15 of 150 seeds before, and 0 of 600 after.
The two parts were not measured separately; each has a unit test.

## Mistakes in the checker

- The simulated gateways all offer datagrams, whereas one application behind them would use only the newest
  connection. Offers at a superseded gateway are no longer counted, so the 172 above is too high.
- A miss that had expired before the move was blamed on it.
- A gap was required within 2 s although the sender had reset the connection. In seed 3102779 only a packet that was 9 s late
  could reveal the loss. After a sender's reset, the 2 s now count from the last such packet.
- An outcome was required at the end of the run, although a message with a long lifetime could time out just after it.
- An operator that noticed an expiry and renewed within 150 ms was taken for one that had never noticed it.

## Channels that nobody reads

The operator's request lists the channels that it reads, and the gateway relays only those. The gateway tells the
robot which channels have a reader in a notice of the connection, not on the takeover's channel 255. That way it
also works without an operator, and for a robot that uses the library without the daemon.
