# Messages and loss hints

## Messages

ffmpeg's 1,472-byte packets, a 6 kB scan and 1,200 bytes over an MTU of 1,280 were refused as `too_large`.
The alternatives below were rejected by reasoning, and not built.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Fragments share one sequence number | One number per fragment | Gaps, logs, outcomes and reconciliation would all need to know message boundaries |
| A fragment is cut when it is transmitted | At admission | The limit differs per path, and can fall while a message is queued |
| The last fragment names all of the message's paths | A predecessor value for "several paths" | That costs every datagram one of its five hints, and a spread message always waits for its deadline |
| Nothing is sent between two fragments | Higher priorities interleave | In-order delivery would hold them anyway, and "a later datagram on this path" would stop proving a loss |

## Loss hints

Method: the two endpoints of `tests/transfer` in virtual time for 600 s, one seed; one-way delays of 15 and
35 ms; 10 Mbit/s; 0.2% loss in both directions; jitter drawn uniformly per frame. Every lost datagram was hinted,
except 3 of 120 at 50 Hz with 30 ms of jitter. Cells are lost / hinted within a round trip and 50 ms / false.

| Traffic | Paths | No jitter | 10 ms | 30 ms |
| --- | --- | --- | --- | --- |
| 12 kB messages at 30 Hz | 1 | 315 / 310 / 7 | 309 / 275 / 0 | 305 / 205 / 21 |
| 12 kB messages at 30 Hz | 2 | 308 / 307 / 0 | 319 / 297 / 3 | 312 / 179 / 65 |
| 6 kB messages at 30 Hz | 1 | 183 / 180 / 27 | 187 / 175 / 1 | 181 / 114 / 9 |
| 6 kB messages at 30 Hz | 2 | 184 / 184 / 0 | 175 / 158 / 1 | 172 / 96 / 17 |
| Batches of 10 at 30 Hz | 1 | 352 / 338 / 153 | 360 / 327 / 0 | 357 / 227 / 108 |
| Batches of 10 at 30 Hz | 2 | 363 / 363 / 0 | 350 / 296 / 11 | 357 / 230 / 305 |
| Commands at 50 Hz | 1 | 69 / 69 / 0 | 62 / 61 / 4 | 61 / 42 / 3 |
| Commands at 50 Hz | 2 | 60 / 60 / 0 | 56 / 55 / 6 | 59 / 44 / 15 |
| Datagrams at 10 Hz | 1 | 11 / 1 / 11 | 12 / 0 / 10 | 11 / 0 / 15 |
| Datagrams at 10 Hz | 2 | 7 / 1 / 19 | 13 / 2 / 8 | 14 / 0 / 14 |

- The timeout first required 75 ms without feedback. 85 ms cut the false hints for batches on one path from 20
  to 0 with 10 ms of jitter, and from 197 to 108 with 30 ms. The guess that it would also remove the 153 without
  jitter was wrong: they stayed, and their cause is not established.
- At 10 Hz, each datagram has one acknowledgement, delayed by up to 100 ms, whose loss looks like the datagram's.
  Only more feedback packets would tell them apart. That was not tried.
