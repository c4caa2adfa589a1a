# Health, outcomes and frames over two legs

## Distance

With legs of 90 and 62 ms RTT nothing arrived, and both ends showed `ok`. The first idea was an end-to-end
clock bound in place of one per leg. It gains nothing: either is too high by the smallest reverse delay of the
whole route. Legs of 80 and 60 ms with jitter give small datagrams a bound of 144 ms, and an 11-datagram frame
needs 10 ms more. So that traffic cannot be proved, and the takeover is refused or reported. With
`clock_error_ms = 5`, 300 of 300 frames arrive.

Reporting each refusal would not have found this fault, since datagrams that are admitted and expire on arrival
are no refusals. So misses are counted at the far end, and refusals only name their cause.

The first version gave the share missed since the first miss. After a failover it announced that 100% of the
commands did not arrive, 300 ms after they had resumed. The share is now that of the last 5 s.

## Outcomes

Confirming a datagram when the relay takes it would report `delivered` for commands that no application got.
The gateway instead holds its receipt until the second leg's outcome, for at most 2.5 s. The cost is the commit
delays of two logs in sequence.

## Frames

300 frames of 11 datagrams, 3.2 Mbit/s, to an operator with 3 Mbit/s, which has room for about 255. Processes on
a busy 32-core machine.

| Relay | Complete frames | Partial frames | Median age (ms) |
| --- | --- | --- | --- |
| 0.1.0: each datagram alone, at high priority | 21, 25, 30 | Not counted | Not recorded |
| Whole batches at normal priority, with the rebuilt sender | 227, 227, 227 | 26, 27, 27 | 88 |
| Whole batches at low priority | 224, 226, 227 | 9, 6, 6 | 82 |
| Low priority, after the sender's reserve for it became a fixed 30 ms | 183, 185, 194 | 25, 24, 15 | 84 |
| **Normal priority**, with that sender | 219, 228, 236 | 34, 24, 17 | 89 |

The gains of batches and of the sender were not separated. The partial frames looked like split batches, but
their last datagrams had expired: at normal priority the backlog may grow to the deadline. Low priority
reserves part of the slack, and was chosen at first. But the first leg has used most of the slack, so a fixed
reserve leaves the link idle. Normal priority gives the most complete frames; its partial ones remain.

The robot's own priorities cannot be used on the operator's leg, because they would reorder its sequence
numbers. They decide what the relay drops instead.

## Rate and loss hints

450 messages at 30 per second from a local client, over legs with round trips of 40 to 60 ms and of 20 ms:

| Operator's link | Source | Lost | Without hint | False hints | From send to hint: median, p90, maximum (ms) |
| --- | --- | --- | --- | --- | --- |
| 3 Mbit/s | 3.2 Mbit/s | 102 | 0 | 0 | 67, 77, 177 |
| 3 Mbit/s | The published rate, 2.3 Mbit/s | 0 | 0 | 0 | |
| 1% loss | 3.2 Mbit/s | 37 | 0 | 2 | 105, 152, 167 |

At first 2 of the 37 had no hint. The relay forgot a datagram at its outcome, which can precede the hint.
