# Path MTU validation

## Problem

A path can pass probes and drop full-size datagrams without ICMP. Random loss must not be mistaken
for that, because a wrongly lowered limit refuses every large datagram. And 3,000 robots validate
their paths at once.

## Choice

One full-size Sync and one small Sync, 1,536 bytes per direction, settle an ordinary path. Only a
trial that is lost while its reference arrives counts as a failure. The limit falls after a binary
search and 16 consecutive rounds in which size n passes and n + 1 fails.

`MtuProberTest`, at 50 ms RTT: every limit from 548 to 1,471 bytes is found exactly within 2.5 s. No
limit was lowered wrongly in 1,000 runs at 30% loss each way, or in 500 runs that lose 90% of the
large packets and no small ones.

## What failed

- **A search that could descend to the reference's own size.** With 90% loss of large packets, as
  behind a full queue, seed 3 lowered the limit to 64 bytes. The search now stops at an MTU of 576,
  where the confirming reference is itself large.
- **Probing only while the data plane calls the path responsive.** A black hole makes
  acknowledgements overdue, so on a single path the probes mostly waited: 10 of about 30 rounds ran
  in the first 3 s. Probing now pauses only if a whole round was unanswered too.
