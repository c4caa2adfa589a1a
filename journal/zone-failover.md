# Failing over when many gateways fail together

## Problem

A robot tried its candidates one by one, 200 ms apart, and kept its standby wherever the hash put it. When a third of the gateways failed, commands
stopped for 250 to 780 ms, and the slowest of 6,000 robots needed 2.3 s. After a region's loss, commands stopped for 2.2 s. Survivors with just enough
capacity collapsed too. All figures here are simulated.

## Finding a survivor

| Option | Assessment |
| --- | --- |
| Alternate zones by label | Kept. Alone it helps neither a fleet without labels nor one that loses a region |
| More handshakes at once | Not built. Each costs a survivor 220 µs and a reserved connection, and 0.8% of the robots would still lose all of four candidates |
| **Stateless pings** | Chosen. One costs two packets of 64 bytes, and the same mechanism [measures distance](nearest-gateways.md) |

[Stateless probes](failover-rule.md#one-round-trip-less) had been rejected as evidence, because their replies cannot be authenticated. That still holds: a reply
only selects the next candidate, and the evidence is collected as before. So a coverage gap still moves nobody.

The first wave goes to one gateway per zone, or to eight unlabelled ones, and to three in other regions. It follows the alarm by 10 ms, so that the
shortest false alarms cost nothing. A candidate that answers its ping gets 200 ms for its handshake, where each overdue one used to cause a second handshake.
A driven robot pings while it probes its standby, and no longer waits for its slowest path before it gives that up.

| Longest gap, ms | Before | After, seed 1 |
| --- | --- | --- |
| Commands, 3 of 9 gateways cut off, with labels | 248 to 307 | 151 |
| The same without labels | 248 to 307 | 242 |
| Commands, 4 of 12 killed, no labels, longer paths | 411 | 262 |
| Commands, the near region killed | 2,200 | 328 |
| The slowest of 6,000 robots, 16 of 48 killed, no labels | 2,150 to 2,340 | 354 |

The rows with and without labels show what the order gains beyond the pings.

## Tails

The scenario with labels reached 206 ms in one of four seeds. A wrong guess was the tolerance for late answers: halving that changed nothing. A trace showed a robot that waited for the 14
answers of a lossy link, because any false alarm in the last second selected that rule, and modems cause about one per second. Their grants also bunch the probes into few answers.

| Longest command gap, ms | Of 225 failovers | Of 412 |
| --- | --- | --- |
| Before | 200 | 200 |
| Longer trains, and the strict rule after two false alarms in 3 s | 189 | |
| **Longer trains, and the strict rule after a false alarm of 12 ms or more** | | 181 |

Driven robots did not move in 2.5 robot-hours each at 30%, at 50% and at 20% bursty loss.

Those brief alarms also used up the rate limit of the first wave, and the time that a far region needs for its reply counted as a coverage gap. Correcting both (not separated) took the loss
of a region that is 36 ms nearer from 495-528 to 398-405 ms. If the survivors are 66 ms farther, it is 530 to 540 ms: a ping, the handshake, the activation with the first command, and the operator's leg each take a round trip.

With 30,000 robots, of which 620 go to each surviving worker, the slowest needs 880 ms. A worker answers 2,000 handshakes per second. With 260 per worker it is 365 ms.

## The survivors' load

A count of one survivor's packets, with 100 arriving robots and 82% of its capacity in use before, showed 75 probes per robot, each with a reply. That was more
than all other costs of the failover together. The queue reached 90 ms before the first discard, because a long queue had to outlast a check for a stall. The survivor's own robots then raised alarms too.

The worst 100 ms of the survivors' own robots, in percent, with 600 robots on three gateways. The steps are cumulative.

| Step | Control | Takeovers | Slowest robot, ms |
| --- | --- | --- | --- |
| With the pings (2 seeds) | 67 to 72 | 61 to 71 | 660 to 670 |
| The candidate gets every third probe of a train (4 seeds) | 81 to 95 | 73 to 99.6 | 640 to 650 |
| A queue that has grown gradually is discarded from 50 ms on at once (4 seeds) | 97.2 to 98.8 | 99.3 to 99.7 | 640 to 690 |
| **Instead from 25 ms, only while 16 Requests wait, and a discard starts the limits** (6 seeds) | 99.7 to 99.9 | 99.6 to 99.7 | 540 to 570 |

Probes to the silent gateway cost the survivors nothing. If it gets three for each of the candidate's, five answers are about as unlikely by chance as twelve
were: 9e-5 against 4e-5 at 50% loss each way, and 2e-6 for both at 30% (calculated). No robot moved in two robot-hours each at 30%, at 50% and at 20% bursty loss.

The third step was too broad: a burst of long-lived datagrams at a slow worker also grows gradually. And 50 ms was too long, since a datagram on a path
with 90 ms RTT has used its lifetime by then unless clocks are synchronized.

The price is the survivors' low-priority video, of which 40% is on time in the worst 100 ms. Its limits then need about a second to recover, because the
capacity was measured during the handshakes. With 40% more capacity nothing is discarded, and the slowest robot needs 370 ms.
