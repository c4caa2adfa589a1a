# Under `exec`, a read differed from its peek, or was late

Models that tested the clients found these.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a backlog, 1% of the reads after a peek were truncated or attributed to the wrong robot | The read discarded the peeked datagram and returned the next | The socket's `Report` (../exec-reports.md) | `ReportTest`, `SequenceTest` |
| `recvmmsg` returned datagrams up to 9 ms late, and they were `delivered` | Each was checked when it was copied, and receipts left during the loop | `MessageBatch` ends the batch, checks it again, and then sends the receipts | `BatchOmitsDatagramThatExpiresDuringCall` |
| With another clock, four timestamp options disabled the deadline | A missing arrival time counted as an age of 0 | The `_NEW` messages are parsed. Without a time, the datagram is discarded with a warning | `ArrivalTimeTest` |
| A child in a new time namespace read late | The clock ID was read once | After `fork` or `setns` into another one, and for a deadline beyond the lifetime, arrival times decide | `DeadlineBeyondLifetimeShowsAnotherClockWithSameId` |
