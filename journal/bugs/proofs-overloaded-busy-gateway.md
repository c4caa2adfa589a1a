# The proofs of delivery overloaded a busy gateway

## Found by

A model that compared the CPU time with that of release 0.3.0.

## Symptom

With 3,000 robots and their gateway on one machine, 73 to 95% of a UDP channel was on time instead of 99.9%. A datagram cost 17 to 19 us instead of 14.

## Cause

Each worker did work that grows with the host's sockets, or with its sends. Shares of the daemon's CPU time, from one profile each:

| Work | 1,000 robots, 5 workers | 3,000 robots, 15 workers, overloaded |
| --- | --- | --- |
| Listings, for which the kernel walks all UDP sockets twice | 10% | 20% |
| Lookups, mostly one before each send | 17% | 10% |
| Readings of the counters | 9% | 11% |

With 9,000 sockets, each of the two calls of a listing stopped a worker for 1.6 ms at the median, and up to 6.6 ms.

Without `udp_diag`, a channel with a header also sent each datagram separately, although only checked sends gain from that. And each listing
walked the kernel's tables a second time, in the read call that found the end of the file. At 20,000 datagrams per second, 17 and 30% were refused.

## Fix

- Once two listings in a row take over 0.5 ms, one thread makes them for all workers, and pauses for 30 times their duration.
- Above 2,500 sends per second, a send has no lookups. Its proof instead waits until 20 ms after a later listing, by when the kernel has
  [reported](A2-sends-without-check.md) any socket that closed before that listing. For a second after a lookup has found another socket, or a report
  was lost, each send has a lookup again. Omitting them without those reports would bring back a false `delivered`.
- A batch is split only if each of its datagrams can be checked, and a short read ends a table.

That was not enough: 15 workers were still 82 to 93% on time. Later outcomes were a wrong guess, since a delay of 400 ms changed nothing for 100 robots.
A build with switches, three runs each on a noisy machine on which 0.3.0 had 82 to 100%:

| Left out | On time, % |
| --- | --- |
| Nothing | 35 to 58 |
| Five of six readings | 25 to 76 |
| All readings | 54 to 77 |
| Lookups | 43 to 61 |
| Both | 58 to 85 |
| Also the frame copies | 78 to 92 |

In each variant, a worker waited 135 to 165 ms per second for the locks of sockets that others were sampling. So the cause is the sum, and three more changes followed:

- A socket that other workers sample too is sampled every 10 ms instead of 2, and a worker waits for its lock only after 20 ms, or if it needs space.
- At over 100,000 packets per second, the workers share 4,000 readings per second.
- While those are used up, sends have no lookups.

Four alternating runs on a quiet machine, with the three together. The wait for locks was at most 1 ms per second.

| Robots, workers | On time, % | In 0.3.0 | us per datagram | In 0.3.0 |
| --- | --- | --- | --- | --- |
| 3,000, 15 | 99.2 to 99.99 | 100 | 16.1 to 16.7 | 16.0 to 16.4 |
| 3,000, 10 | 99.95 to 99.98 | 100 | 14.5 to 14.8 | 14.0 to 14.9 |
| 250, 1 | 100 | 100 | 16.7 to 18.1 | 11.9 to 14.3 |

A model that tested the thread found that up to 37 of 8,400 read datagrams of a group with polling members were `unknown` on an overloaded host. Probably its
pause was then always 100 ms, a multiple of their interval, so no listing showed a smaller queue. The pause is now random, and a worker's own
sample of an empty member counts too. Six later runs showed it neither with nor without this.

## Test

`ReadingBudgetTest`, `SharedSampleTest`, `ReceiverGroupTest.LookupProvesReadOfMemberWhoseListingsAreAllEqual`,
`SharedBufferTest.WorkerDoesNotWaitForSlowListings`, `SharedBufferTest.LookupsDoNotGrowWithRateOfSends` and
`ReceiverGroupTest.DropDuringListingAffectsSendDuringIt`.

## Cost

One thread on a host with about 1,000 UDP sockets or more, and one descriptor per worker. Above 2,500 sends per second and worker, outcomes take 20 ms longer,
and a brief socket is missed if no lookup finds it and its report takes longer than that.
With several workers, a stall is noticed up to 20 ms later. In three of those eight runs with 3,000 robots, 0.4 to 2.4% of the outcomes were `unknown`.
A single worker still takes about a third more CPU time than in 0.3.0.
