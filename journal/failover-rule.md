# The failover rule

## Problem

A robot must deliver through another gateway within 1 s of a crash, but a coverage gap under 3 s or a lossy
link must not move it: a move resets the application. Both start as silence. When coverage returns, the old
gateway and the candidate answer at the same moment, and either may be first.

## Options

After 250 ms of silence the robot contacts the next gateway. The options differ in how many further rounds
(20 ms apart, probing both gateways) the candidate must answer before the move.

Measured in virtual time with a temporary driver around `tests/fleet/test_fleet.h`. Gaps: 2,000 gaps of 0.7 to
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
