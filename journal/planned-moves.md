# Order across a planned move

## Problem

A drain from a gateway 60 ms away to one 10 ms away reordered 9 or 10 datagrams for an application behind both, and
dropped the commands that were in flight. Rebalancing makes such moves routine.

## Options

| Uplink | Order | Loss |
| --- | --- | --- |
| Hold until the old gateway confirms (not built) | Proved | Everything held, once the two RTTs exceed the lifetime |
| A switch time on each gateway's clock (not built) | Proved | The same: each clock bound is off by a one-way delay |
| Hold for the estimated difference in delay (not built) | Fails when the old gateway waits for a lost datagram | None |
| **Hold until it confirms, or until the batch's last moment** | Proved if there is time | None on links with room |

A batch that leaves at its last moment arrives shortly before its deadline, by when the old gateway's earlier
datagrams have arrived or nearly expired.

For the downlink, stopping the old gateway at the switch would lose commands, because an application that replies on
a UDP channel learns of the move only from the first uplink datagram. So the robot takes the first command from the
new gateway as the sign that the application has switched, and delays it by one RTT of the old connection.

## Results

`tests/endpoint/handover_test.cpp` has five pairs of distances up to 120 ms RTT, with no loss or reordering. A simulated
rolling restart of 12 gateways with 1,200 robots delivered every datagram and command.

- With one datagram in seven lost and a distant new gateway, the old one waited for a missing datagram until its
  deadline, and seven datagrams came 26 ms too late. It now gives up one RTT after the robot's last-datagram notice.
- Two links of 1.6 Mbit/s at 65% utilization lost 2 datagrams per move, because a frame was released too late to be
  transmitted on a connection that knew no capacities. A fixed margin of 50 ms instead of 25 left 0.3, but weakens
  the order on fast links. Subtracting each batch's transmission time at half the old rate left 0.1 to 0.2. Without any
  hold there is no loss, so the rest is the price of the order.

## No loss with operators and long messages

The downlink's delay of one RTT was a guess at when the old gateway had finished. It failed when an operator learned
of the move later than that, and for a 200 kB message, which takes several round trips.
[The search](simulated-takeover.md) found a loss in 404 of 2,000 scenarios.

3682254 replaced the guess with an explicit end. The robot asks the old gateway to end its downlink. That gateway first
waits for the operator to switch, and sends what it has accepted. The robot holds the new gateway's datagrams until the last
one of those, or until they would be late. In the other direction the operator holds the new gateway's datagrams
until the old one relays a reset. The robot's own hold ends earlier by the operator's round trip, because a datagram
released at its last moment had no time left for the second leg. That left 7 of the 2,000.

With the rebuilt sender, 10 of seeds 200,001 to 204,000 still lost a command, all beside long messages from the
operator. A message filled the link's queue to 40 ms, and a relayed command has only about half of its lifetime left.
A queue of at most 10 ms for large batches with long lifetimes left 2, but cost 8% of the messages on a link with 10 ms of
jitter. Adding the jitter's range to the limit lost none of those, and left 4. Beside 200 kB messages at 8 Mbit/s, control's 99th
percentile fell from 80 to 50 ms. On an idle link of 100 Mbit/s such a message takes 69 ms instead of 43.

Order and completeness can still conflict: if a long message on the old connection outlasts the lifetime of a later
datagram on the new one, one of them must be lost.

The reset of a planned move is marked as such. Before, a dead-man handler could not tell it from a failure, and stopped the robot at each move.

## Restarting a driven robot's daemon

A graceful stop closed the connection in full, which took longer than recovering from a crash. A driven robot's daemon
now waits only for the outcomes of its own datagrams. Longest time without a command, at 40 ms RTT, in five runs each:

| Commit | `SIGTERM` (ms) | `SIGKILL` (ms) |
| --- | --- | --- |
| 449e8c0 | 1,382 to 1,439 | 574 to 644 |
| 3682254 | 164 to 175 | 153 to 155 |

About 10 ms of the difference was a retry delay of the local clients' accept loop, which took the wake-up for its stop for
a failed accept. With one command per 2 ms and ten restarts each, the medians were 163 ms after `SIGTERM` and 152 ms after
`SIGKILL`; at 89a4bd2 they are 152 and 146 ms. The rest was the exit's two syncs, for the last commit and for the segment's
trailer, against one in the recovery after a crash. The trailer needs none: if a power loss removes it, recovery writes one that claims less.
With each sync delayed by 10 ms, as on slow flash, the medians of 12 restarts went from 201 and 191 ms to 186 and 185 ms. The last
commit keeps its sync, because a durable trailer after a torn frame would read as damage. On a fast disk and a busy machine, the medians of 25
were 151 and 149 ms: that commit and the threads' exits take 3 ms more than a kill.

## The search's last failures

Five seeds of `mpdgram search --operators` still lost datagrams in a move, each for another reason.

| Seed | Cause | Result |
| --- | --- | --- |
| 300740 | A relayed command had 20 ms of slack. A long message built 16 ms of queue by the estimate, of which 6 ms were the new connection's initial jitter, and the link was 15% slower than estimated | Such a message now takes at most a third of the slack of recent short-lived datagrams. Beside 256 KiB messages, control with 10 ms of slack went from 78% on time to over 99% |
| 3101412 | Not the move. A burst came 122 ms after the previous one, on two paths 28 ms apart. The reorder buffer took it for an interrupted stream, and waited only 26 ms | That limit now applies only after 75 ms of deliveries without a pause of 75 ms |
| 401440 | Both gateways sent an 81 kB message at once over the robot's one link. An arrival spacing of 12 ms, probably the old connection's packets, fell into the new one's first train. It estimated 4.4 Mbit/s instead of 22, and refused one datagram as `would_block` | Fixed by [inheritance](#inheriting-the-paths) |
| 3104894 | The scenario selects `ccid2`, whose slow start on the new connection refused 2 Mbit/s of traffic for some round trips | Fixed by [inheritance](#inheriting-the-paths) of the window |
| 3107072 | An operator's 159 kB message was still on its second leg through the old gateway when a later command through the new one was due | Fixed by [a barrier](#a-barrier-before-the-operator-switches) |

The first two changes together left the regression scenarios as they were, but for the sixth digit of one ratio.

## A barrier before the operator switches

The operator switched once its own queue was empty, which says nothing about the second leg. But it chooses the moment
of the switch, so it can avoid the conflict between order and completeness: it keeps the old route until the old gateway
reports that the last batch of several packets has left.

The table counts the runs with a loss among 500 simulated drains at random times. Each has 1 to 4 messages of 120 to 200 kB
per second beside commands, a link of 20 to 40 Mbit/s, and one-way delays of 15 to 35 ms to the robot and 5 to 33 ms to the operator.

| Switch | Message lost on the old connection | Loss on the new connection |
| --- | --- | --- |
| When the operator's queue is empty | 27 | 3 |
| **After the barrier's answer** | 0 | 3 |

On links of 6 to 20 Mbit/s with delays of up to 70 ms, longer command lifetimes and messages of 20 to 150 kB, the barrier gains
nothing: 3 of 600 drains had a loss without it, and 4 with it. In one of those 4, a message that was offered during the wait
took the old route, and was still on it when the wait ended.

- Sending barriers only during a move made the operator wait a round trip for messages that had long arrived, and 4 of the first 200
  of those drains had a loss. So every request is a barrier while a large batch is unanswered.
- Waiting for the message's outcome needs no new message, but that came about 360 ms after the offer. Not built.
- The wait has a limit, because the new gateway forwards lease requests too, and the robot ends the old downlink before the
  first of those expires. If large batches follow each other within one round trip, no answer is ever current, and the operator
  switches at the limit. With 20 to 80 batches of up to 5 kB per second, 200 drains lost nothing.
- The first version waited for a gateway that had crashed during the move, and interrupted commands for up to 393 ms. The wait now
  ends when that gateway's feedback is overdue. The longest interruption in 100 such crashes was 190 ms, against 174 ms without a barrier.

The barrier is 43183e1. At that commit, the new seeds 4,100,000 to 4,101,999 had no failure. At the earlier rate of 1 in 2,000, a run
of that size is clean about one time in three, so the table above is the better evidence.

## One invariant

Two kinds of loss remained at 0c16164, both because a move began without regard to the old connection.

**A long message from a gateway's application.** That application switches at the new gateway's `Connected`. If it offers a message
just before and a command just after, the order of epochs lets only one arrive. With 200 kB every 500 ms at 8 Mbit/s, 14 of 40 drains lost something.

No protocol can deliver both for every timing. Whatever the old gateway reports reaches the application two trips later, through the robot
and the new gateway, and the message may be offered in between.

| Option | Result |
| --- | --- |
| The application switches on a new event of the old gateway | Not built. Lossless, but only for applications that change, and they need a second rule for an old gateway that crashes. A UDP application gets no event |
| Deliver the message in the new epoch | Not built. Its sequence number and outcome belong to the old connection's logs |
| **The robot asks first. The gateway permits the move when its queue is short, and keeps it short** | Nothing accepted is lost. For one round trip a long message is refused, and can be sent again |

The invariant is that a direction switches only while its old queue drains within the shortest lifetime in use. The gateway also
withholds the permission just before a periodic source's next message, so such a source is never refused.

| 200 kB at 8 Mbit/s | Drains | Before: lost | Now: lost | Now: one message refused |
| --- | --- | --- | --- | --- |
| Every 500 ms | 40 | 14 | 0 | 0 |
| At random times, 1.5 per second | 200 | 43, and 3 refused | 0 | 18 |

- The first budget was the whole time that a command can wait. Commands pass the message, so it finished too late. The budget is now half.
- At first, one overdue report on the old connection started the move without the permission. On a full link with jitter that is no sign of a failure.
- While the robot waited for a long message of its own, the gateway kept refusing. The robot now withdraws its intent for that time.
- The preparation made the standby's announcement last a round trip, and an operator of a robot with sparse traffic took it for a failover. Only a failover is announced now.

The barrier's time limit went too. A batch that outlives the long ones on the old link takes the new link at once, so no later message can
prolong the barrier, and the new gateway withholds the lease requests that had forced the limit. The robot then rejected such a message,
because it compared command numbers across channels. It now compares them per channel.

On real daemons, with 8 drains, links of 8 Mbit/s and 30 ms RTT, 50 control datagrams and 2 messages of 200 kB per second (one run each):

| Lost | 0c16164 | Now |
| --- | --- | --- |
| From a gateway's application | 2 of 86 messages | None |
| Between an operator and the robot, in both directions | 7 of 172 messages, 619 of 4,306 control datagrams | None |

## Inheriting the paths

The permission carries what the old gateway knows of each path, and the robot passes it on. Its own direction uses the same summary.

| Inherited | Without it |
| --- | --- |
| Link rate, its weight, throughput | Seed 401440. The first message ran at an assumed 24 Mbit/s, or at the rate of one distorted train |
| Jitter | The initial 2 ms count as a train's stretch. Within 0.4 s the inherited 9.1 Mbit/s had become 13.1, and 5.0 had become 6.3 |
| A congested limit | 40 robots offer twice their backhaul, and a gateway drains. In the next 3 s, control was 88.3 to 99.8% on time over three seeds, and its 99th percentile 124 ms. Now 100% and 64 to 66 ms, against 56 to 63 ms without a drain |
| A policer | 10 robots behind policers of 1 Mbit/s: 200 to 330 more datagrams were sent and lost than without a drain. Now none |
| The policer's age | A move restarted the wait for the next test of the rate, so a policer that had ended limited seed 5100722 for over 8 s |
| The window of CCID 2 | Seed 3104894 |

An inherited limit first bounded the bytes in flight by a round trip of 0, because the new path had no delay samples. At 80 ms RTT it
refused traffic until it ended after 4.5 s (seed 6201754). It now takes the handshake's round trip.

A summary is not verified. With each field at its minimum or maximum, the worst case is a policer of 12 kB/s, which limited 50 kB/s for
about 5 s. A peer can do as much with false feedback. Robots that left a gateway with 10 or 30% loss lost no more than without inheritance (47 against 46, and 180 against 175 datagrams).

A failover inherits nothing, because a failing gateway causes delays that look like congestion. An operator's link to the next gateway
inherits nothing either. It is measured by the first message, under the small queue budget.

## The search on slow links

Rolling restarts now draw links from 4 Mbit/s, a rate for the operator's link, and messages in the uplink. The first 400 had 3 failures, and most were
no loss of a move: the same scenario without drains lost datagrams too, [beside messages](channel-order-and-long-messages.md#on-a-relays-legs).
Some of the draws were infeasible, such as two legs of 70 ms RTT at 4 Mbit/s, and the checker attributes a rare miss near a move to the move. So slow
legs and those with uplink messages are now drawn shorter. The earlier range remains: 35 ms on both legs from 20 Mbit/s.

Seed 118276, one of 8,000 rolling restarts, still lost six commands, 1.1 s after its move. They took the link to the permanent standby's gateway,
because the operator had followed a [false alarm](#false-alarms-and-crashes).

About one scenario in 4,000 did not recover from its faults, because a link's rate had locked below 0.2 Mbit/s. At such a rate each paced packet seems to
queue, and its spacing confirms the rate. A packet whose delay is far below its modelled wait now restarts the measurement. Bounding only the modelled
wait ended the confirmation, but no sample raised the rate again.

Simulated robots used to have a membership only in scenarios with gateway lists. Giving it to all once showed a silent reset in seed 138. That was the
checker's error: a gateway limited to 55 packets per second spent 1.9 s on one burst of messages, and reported the timeout as soon as it ran again. Such a stall now counts like a pause.

Seed 33706 reported a tail without a gap. Its backhaul had fallen to 66 kbit/s, and the tail was still queued at the end of the run. The simulator
exempts that, but overlooked packets for a source port that the robot had closed meanwhile.

To see what the bounds hide, 600 rolling restarts were run with delays of up to 35 ms on every leg and messages up to 1.8 times as large.
Ten had a loss near a move, and seven of those lost datagrams without a drain too. The three largest losses were examined: one link was fully
loaded, and two had legs that leave almost none of the lifetime.

## A channel with long and short datagrams

The search gave each flow its own channel. When short datagrams share the channel of a robot's long messages, the new gateway's first one
overtook a message that the old gateway was still forwarding to the operator. That happened in 13 of 20 drains with 150 kB messages on an operator's link of 5 Mbit/s.
Holding the whole stream would end at the first deadline of control, so the operator holds only that channel. None of the 20 drains loses anything now.

## False alarms and crashes

A long message in each direction delays the robot's feedback and its sparse datagrams together. The robot was alarmed, and its silence exceeded the operator's
longest recent interval, which underestimates irregular traffic. Sixty such robots lost 91 of 305,894 commands on lossless links without any move.
While the robot's gateway still answers, the operator now waits for twice that interval, and they lose none. In a crash, 60 robots lose 2 more of 12,000
commands, and the longest interruption is the same.

The preparation prolongs the time in which a crash meets a move. The move then stays a planned one, so the first commands waited until their
deadline for the end of the old downlink. With 20 crashes within 230 ms of a drain, at 40 ms RTT, the longest interruption was 204 ms, against 122 ms without a drain. The
robot now stops waiting once the old gateway's answer is 50 ms overdue, which leaves 148 ms. Treating the silence as a failover
was not built: a stall of the link would then cause a reset that stops the motors.
