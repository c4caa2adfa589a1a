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

## Test

`SharedBufferTest.WorkerDoesNotWaitForSlowListings`, `SharedBufferTest.LookupsDoNotGrowWithRateOfSends` and
`ReceiverGroupTest.DropDuringListingAffectsSendDuringIt`.

## Cost

One thread on a host with about 1,000 UDP sockets or more, and one descriptor per worker. Above 2,500 sends per second and worker, outcomes take 20 ms longer,
and a brief socket is missed if no lookup finds it and its report takes longer than that.
