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

The last row was reversed later: see [channel-order-and-long-messages.md](channel-order-and-long-messages.md).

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

### Second design: positive evidence, or two missing reports

The guess that 10 Hz needs much more feedback was wrong. Method as above, except that the jitter is drawn per
burst and direction (`Link::jitter`), the bound uses the mean round trip including jitter, and runs last 300 s
(600 s for 6 kB, 3,000 s for 100 bytes at 10 Hz). The first design was measured again in this way. Its 153 false
hints did not recur without jitter; with 10 ms there were 39, which the first change below removes.

| Traffic | Paths | Before: no jitter | 10 ms | 30 ms | After: no jitter | 10 ms | 30 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 kB at 30 Hz | 1 | 157 / 157 / 0 | 168 / 164 / 10 | 162 / 148 / 0 | 159 / 159 / 0 | 167 / 166 / 0 | 154 / 145 / 0 |
| 12 kB at 30 Hz | 2 | 161 / 161 / 0 | 155 / 147 / 0 | 154 / 134 / 5 | 164 / 164 / 1 | 162 / 161 / 1 | 164 / 157 / 1 |
| Batches of 10 at 30 Hz | 1 | 191 / 191 / 0 | 179 / 173 / 39 | 170 / 156 / 0 | 177 / 177 / 20 | 184 / 184 / 0 | 179 / 173 / 0 |
| Batches of 10 at 30 Hz | 2 | 174 / 174 / 0 | 178 / 174 / 10 | 189 / 167 / 10 | 179 / 179 / 0 | 173 / 172 / 0 | 176 / 171 / 9 |
| Commands at 50 Hz | 1 | 67 / 67 / 0 | 53 / 52 / 0 | 47 / 39 / 0 | 69 / 69 / 0 | 56 / 56 / 0 | 54 / 50 / 0 |
| Commands at 50 Hz | 2 | 66 / 66 / 1 | 62 / 62 / 5 | 64 / 61 / 6 | 49 / 49 / 0 | 63 / 63 / 0 | 44 / 41 / 0 |
| 100 bytes at 10 Hz | 1 | 59 / 3 / 65 | 47 / 0 / 47 | 46 / 1 / 61 | 55 / 55 / 0 | 53 / 51 / 0 | 47 / 21 / 4 |
| 100 bytes at 10 Hz | 2 | 58 / 11 / 95 | 47 / 0 / 58 | 62 / 2 / 88 | 61 / 61 / 0 | 62 / 35 / 0 | 63 / 9 / 2 |
| 6 kB at 10 Hz | 1 | 57 / 46 / 14 | 59 / 59 / 10 | 63 / 38 / 17 | 59 / 59 / 0 | 65 / 60 / 0 | 66 / 49 / 0 |
| 6 kB at 10 Hz | 2 | 49 / 11 / 20 | 60 / 19 / 6 | 57 / 31 / 13 | 62 / 62 / 0 | 55 / 55 / 0 | 62 / 61 / 0 |

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A fixed silence of 85 ms can be one lost report, which hinted all that it covered | The timeout needs two overdue reports | False, 10 Hz, one path: 65 to 0; batches with 10 ms: 39 to 0 |
| A report on one path cancels the other's, so one lost report counted as two | A report counts only if its request arrives after the first one left | False, 10 Hz, two paths: 5, 9, 4 to 0 |
| Nothing follows a lone datagram, so the receiver had nothing to report | `ArrivalPredictor` sends a report when a periodic burst is overdue | Prompt, 10 Hz, one path: 5 of 72 to 58 of 58 |
| A missing packet waited for the delayed acknowledgement | It is reported within 10 ms | Prompt, 6 kB, two paths: 3 of 55 to 46 of 61 |
| Feedback that omits a subflow overtakes the feedback that acknowledged it | 20 ms more margin after an omission | False, commands, two paths: 8, 12 to 3, 9 |
| The overtaken feedback was then discarded | It exempts what it acknowledges | False, commands, two paths: 2, 11 to 0, 3 |

"After" also includes probing from 25 datagrams per second instead of 100, an overdue margin of 12 ms instead of
15 at the sender, and overdue reports that count until feedback shows progress. These were not measured apart. Its
20 false hints for batches, the size of two batches, were not examined.

Both extra reports are sent only after a loss or a pause, and not under a receive limit. The overhead of 200
bytes at 10 Hz rose from 124.9% to 125.6%.

Predicting dense traffic too gained nothing, and kept 0.9% of it on a path with 400 ms of delay. Reporting missing
packets only on a single path cost prompt hints on two (113 of 137 against 157 of 164 for 12 kB with 30 ms). An
overloaded subflow's missing packets are not reported early, which made no measurable difference.

What remains: an absence is evident only after the slowest path's worst delay, and the report has its own jitter.
With 30 ms each way and paths 20 ms apart, that alone can take the 50 ms, before the margin of 20 ms. A smaller
margin at the receiver was not tried.
