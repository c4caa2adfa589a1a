# The failover rule

The first sections describe 0.1.0. [From 700 to 300 ms](#from-700-to-300-ms) describes 0.2.0.
[Silence from the due time](#silence-from-the-due-time) and [One round trip less](#one-round-trip-less) describe the current rule. [driven-failover.md](driven-failover.md) has
the permanent standby.

## Problem

A robot must deliver through another gateway within 1 s of a crash, but a coverage gap under 3 s or a lossy
link must not move it: a move resets the application. Both start as silence. When coverage returns, the old
gateway and the candidate answer at the same moment, and either may be first.

## Options

After 250 ms of silence the robot contacts the next gateway. The options differ in how many further rounds
(20 ms apart, probing both gateways) the candidate must answer before the move.

Measured in virtual time with a temporary driver around `tests/endpoint/test_fleet.h`. Gaps: 2,000 gaps of 0.7 to
2.95 s on two paths, followed by 5% loss. Loss: idle robots on one 50 ms path, 10 robot-hours each. Crash: 878
robots in three runs, about 300 at a time onto one gateway, paths of 30 and 70 ms RTT, 0.2% loss; time to
`Connected` plus one uplink delay.

| Rounds | Moves after gaps | Moves at 5% loss | 30% | 50% | Crash, median and maximum (ms) |
| --- | --- | --- | --- | --- | --- |
| 0: move on the first answer | 370 | 0 | 741 | 5,138 | 433, 616 |
| 3 | 0 | 0 | 7 | 262 | 503, 736 |
| 6 | 0 | 0 | 0 | 24 | 564, 762 |
| **10** | 0 | 0 | 0 | 0 (1 and 0 in two later runs) | 644, 842 |

## Choice

Ten rounds. The candidate acts as a control: under independent loss a false move needs it to be answered ten
times before the old gateway is answered once, so the rule needs no estimate of the loss rate. It is
probabilistic, as the one move at 50% loss shows.

The robot withholds the third handshake packet until it decides, so a cancelled move leaves no connection,
event or log record at the candidate. Only Requests sent after the first answer count, because a modem that
buffers through a gap releases all earlier ones together.

With the queue of [handshake-admission.md](handshake-admission.md), the same crash takes (ms):

| Case | Median | p99 | Maximum |
| --- | --- | --- | --- |
| 0.2% loss | 642 | 721 | 732 |
| 5% loss | 662 | 782 | 812 |
| `economy` | 609 | 688 | 705 |
| Idle, 0.2% loss | 765 | 851 | 873 |
| Idle, 5% loss | 684 | 895 | 945 |
| One path of 100 ms RTT, 0.5% loss | 896 | 979 | **1,077** |

## What failed

The search was stopped when the robot's state was seen to change. A Response on a link that had just gone
down made a session that ended within the same call, so no change was seen, and the next Response opened a
second session with the same keys, which could repeat a nonce. No unit test had this order of events;
the random scenario search found it as a contradiction in the log. Opening a session now destroys the handshake.

## From 700 to 300 ms

The rule above spent 250 ms on silence, 200 ms on evidence, and then two round trips on finishing the handshake. A
crash cost 128 datagrams. The new targets were 300 ms and 45.

Both options use one mechanism, a standby connection that the robot activates with a message or its first datagram.

- **Permanent standby.** Every robot keeps one to its next gateway. It is in the history as the commit "Keep a
  standby connection at all times". It was not finished: it lacks a way out when the standby's gateway fails too.
- **Standby on demand.** The handshake starts when an answer is 15 ms overdue, and completes while the evidence is
  collected instead of after it.

Simulated with `scenarios/stress/gateway-failover.toml`: the slowest robot's time in ms, and the mean datagrams lost.
The first row has three seeds, the others one. Gateways have no processor limit, so a handshake costs only its pacing.

| Case | On demand | Permanent |
| --- | --- | --- |
| 30 and 70 ms RTT | 268-269; 34 | 281-289; 28 |
| 2% loss | 288; 38 | 284; 32 |
| 221 robots onto one gateway | 285; 36 | 289; 28 |
| 10 datagrams/s | 296; 1.5 | 269; 1.4 |
| 90 and 110 ms RTT | 553; 85 | 389; 64 |
| Wire overhead at 10 datagrams/s of 200 bytes, two gateways (1.25 with one) | **1.32** | 2.17 |
| Connections per gateway | 1 per robot | 2 per robot |

On demand was chosen. The permanent standby saves a round trip, but on short paths the tolerance for a 100 ms stall
sets the time anyway, and on long ones neither reaches 300 ms. Its keepalives break the limit of 1.5 for light
traffic. Why its slowest robot is later on short paths was not established.

Each part by itself, removed from the chosen design (268; 36 at that commit, seed 2):

| Without | Result |
| --- | --- |
| The train of rounds 2 ms apart (20 ms as before) | 477; 75 |
| Holding batches from the candidate's first answer | 287; 47 |
| A second candidate after 20 ms | No change; with two gateways killed, 642; 57 instead of 295; 39 |
| Probes of a driven robot after 50 ms without a packet | At 10 datagrams/s, 346 instead of 291. They raise its overhead from 2.0 to 3.2 |

Suspicion now starts after one lost probe instead of five, so the rule needs 12 rounds instead of 10. On one 50 ms
path there was no false move in 10 robot-hours each at 30% and at 50% loss, nor in ten radio and stall scenarios with
three gateways. The cancelled attempts cost about 4 kB/s at 30% loss.

Datagrams lost per robot when the gateway only stalls:

| Stall (ms) | 100 | 150 | 200 | 300 | 400 |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 1.5 | 11.1 | 20.8-21.3 | 41.2 | 61.2 |
| Now | 1.6 | 10.2 | 21.4-22.8 | 33.8 | 33.8 |
| Share of the robots that move | 0 | 16% | 76% | all | all |

What failed:

- The first timeout was only the longest recent wait plus 15 ms. With light traffic, a probe on the slow path is
  rarely the only packet outstanding, so the timeout decayed below that path's RTT, and false handshakes raised the
  overhead from 1.31 to 1.67. A windowed maximum gave 1.60 and slowed the crash at 2% loss to 321 ms. Also requiring
  that some path is overdue by its own estimate fixed both.
- On real processes an operator lost 47 datagrams where the gateway's application lost 30: the held video overtook
  the robot's lease announcement. Held batches now wait 2 ms after `Connected`.

## Silence from the due time

Three changes to the definition of silence (177b747):

- Any packet ended a silence. A gateway that could send but not receive kept its robots for 4.5 s while it had commands
  for them. Now only a new acknowledgement, a Response or a SyncAck ends it: 222 to 255 ms on real processes. That is
  later than after a crash, probably because delayed acknowledgements of earlier packets keep coming.
- The silence began with the first packet after the latest answer, and then lasted a round trip. In a stream, the next
  acknowledgement is due much sooner. It now begins when some path's feedback is due.
- The wait for a network that may have been down counted the candidate's round trip and queue. It now counts only the
  time until the first answered packet was sent.

Simulated with 240 robots at 200 datagrams/s: the slowest robot in ms, and the mean datagrams lost.

| Round trips (ms) | 0.2.0 | The three changes, not separated | And a train of 1.5 ms, an alarm after 45 ms | And a release margin of 12 ms |
| --- | --- | --- | --- | --- |
| 30 and 70 | 235; 32.1 | 214; 26.3 | 194; 26.6 | 196; 26.5 |
| Each from 30 to 85 | 373; 41.0 | 317; 34.4 | 313; 33.7 | 313; 33.7 |
| Both 85 | 455; 70.3 | 390; 58.7 | 338; 58.0 | 402; 53.7 |

In the last row, one robot in some runs is 60 ms later than all others, probably after a lost packet of its handshake.

On eight virtual machines with 180 robots and round trips of 30 to 85 ms, 0.2.0 had 399; 46.5 in one run of four faults.
Three runs of the new rule had 328; 37.6, 348; 37.0 and 330; 37.2. The worst robot lost 56 to 61 datagrams, against 74.

**Missed at first: 45 datagrams for every robot.** A failover took a round trip for the handshake and one for the evidence,
during which the new connection gets its first clock sample. The datagrams of one more are in flight, and a held
datagram must keep a fourth. So the mean passes 45 at a shortest round trip of about 70 ms. Tried at that round trip,
starting from 45.5 datagrams:

| Change | Lost | Decision |
| --- | --- | --- |
| Release held batches 12 ms instead of 25 ms before their last round trip | 42.4 | Kept |
| 5 ms | 42.1 | No gain |
| An earlier alarm on long paths | 42.7, and 41.9 with the first change | 50% more alarms, which cost handshakes |
| A permanent standby for every robot, with both paths at 85 ms | 38.8 instead of 53.9 | It doubles the gateways' sessions. `weight = 2` selects it |

Other findings:

- A tolerance of 105 ms from the due time reset 85% of the robots after a stall of 150 ms, where 0.2.0 reset 19%. At
  120 ms it is 76%, with about the same 10 datagrams lost.
- After a stall of 400 ms, balancing moved the same robots back within seconds. A robot that has failed over now
  declines for 15 s, and the receiving gateway's own robots move instead.
- One lost keepalive made an idle robot start two handshakes. It now probes its paths first, which cut the overhead of
  robots that only receive 10 commands/s through a path failure from 5.8 to 4.6.
- Fallbacks shared one cycle with the members, so 125 removed gateways delayed a reconnection by 41 s. With a cycle of
  their own, 24 of them cost 0.2 s instead of 3 to 4 s.
- A source port that changed between Request and Ack invalidated the cookie. Sending the Ack from the old socket would
  not cover a NAT that rebinds, so the Response's cookie now omits the port.

## One round trip less

The guess that four round trips are a bound was wrong. The evidence waited for the Response only because a buffering modem must not
count, and the first datagram waited for a clock sample that the Response's cookie already contained (572ed0c).

Simulated with 120 robots at 200 datagrams/s, and both paths at 85 ms plus jitter. Each row removes one part from the final design (two seeds):

| Design | Slowest robot (ms) | Mean lost | Worst lost |
| --- | --- | --- | --- |
| Before (three seeds, 160 robots) | 355-357 | 59.1 | Not reported then |
| **All parts** | 264-265 | 39.4 | 42 |
| Without probes behind the Request | 355-363 | 59.0 | 61-65 |
| Without datagrams in PARTOPEN | 339-343 | 53.6 | 57-61 |
| Without the hold before the Response | 263-266 | 46.1 | 48 |

On real processes, 45 robots with both paths at 80 ms ran three times, alternately with 0c16164. The slowest robot needed 251 to 256 ms
instead of 340 to 350, the mean loss was 37 to 38 instead of 54 to 56, and the worst robot lost 40 to 42.

The second candidate used to follow after 20 ms, so every robot made two handshakes. It now waits until the first one's answer is
overdue. With 250 robots moving to two workers and round trips of 30 to 85 ms, the slowest needs 276 to 284 ms instead of 374 to 386, and the worst loses
45 to 46 instead of 66 to 67. A crash of two gateways takes as long as before, because the second candidate has early probes too.

| Also tried | Result |
| --- | --- |
| A train of Requests instead of probes | Not built. Each would take a place in the gateway's queue, and cost a full or draining gateway a key exchange |
| Probes that a gateway answers without state | Not built. They would not wait for the handshake queue, but their replies could not be authenticated when they arrive |
| An alarm 10 ms earlier | 39.0 instead of 39.7 lost. Not worth more false alarms |
| Rounds 1 ms or 2 ms apart | 39.0 instead of 39.2, and 39.5 instead of 39.3, both with more outliers |
| A release margin of 4 to 6 ms instead of 12 | Up to 0.5 less on average, and the worst robot 42 instead of 46. It is now 8 ms, on the silent gateway's round trip |
| 26 instead of 18 early rounds | With 125 robots per worker, the worst lost 45 instead of 45 to 51. It is now 22 |
| The first Request repeated after 10 ms instead of 20 | A robot with one path no longer pays a round trip for a lost Request |

What failed:

- Early probes at every alarm kept an overloaded gateway overloaded: control traffic fell from 100% on time to between 96.5 and 99.6%. They are now omitted
  on short paths, where the tolerance for a stall sets the time anyway, and while the gateway limits the robot.
- Omitting them for 1 s after any false alarm cost some robots in every run 60 datagrams, because clean links have false alarms too. A rate limit of one per second replaced that.
- With a nearer candidate, the answers that a buffering modem released together moved robots. Early answers now count at most 800 per second.
- After a NAT rebinding, acknowledgements resume only after two round trips, which the old rule just outlasted: 5 moves in 432 rebindings at 2% loss, on one path of 60 to 84 ms.
  The gateway's address challenge now ends the silence, and there were none.

The costs, on one path of 60 to 84 ms with three gateways: no false move in 16 robot-minutes each at 30% and 50% loss, with bursty loss, and with 30 stalls of
40 to 250 ms per minute, nor in 864 gaps and 864 episodes of 70% loss. On those links the overhead rises by 2 to 7 points, from about 35%.
A stall of 150 ms now resets most distant robots too, as it does near ones, with the same loss as before.

**Still over 45:** robots whose paths are all at 85 ms lose up to 48. A worker answers 2,000 handshakes per second, so when more than about 120 robots
move to one worker, the last ones miss their early train: with 125 robots at 85 ms the worst lost 69, and the slowest needed 389 ms (before: 418 to 455).
