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

## The size of Data packets

Data used the interface's MTU until the search had ended, so an operator's VPN froze the video for 1.15 s. It now exceeds 1,232 bytes only up to a size that
has passed, and a new IP address of the peer resets that size. The pause is 0.05 s. Percent missed in a connection's first 4 s, without ICMP, 20 seeds:

| MTU; payload | Before | After |
| --- | --- | --- |
| 1,500; 1,200 or 1,400 | 0 | 0, with the same p99 latency |
| 1,420 or 1,280; 1,400 | 41 | 0 |
| 1,280; 1,200 | 42 | 5.1 |

The last row is the price of one exception: on a new path, datagrams of up to 1,200 bytes are probes themselves, until two probes have failed and no such datagram has passed.
Splitting them too, with the first probe sent at once, misses nothing there. But it doubles the packets of every robot's first round trip, also when hundreds fail over to one gateway,
and five simulator tests then fell just outside their limits. We did not establish whether that was chance.

We built that again ([the patch](patches/validated-sizes-only.patch)). The cost that we had feared did not show: a gateway's crash with 200 robots had the same misses and gaps on 8 seeds.
But two tests still fail: 2 of 25 seeds deliver 96% of a driven robot's video on an overloaded backhaul instead of 98%, and a move refuses 111 datagrams instead of at most 110.
With the first probe after its usual 0 to 200 ms, four fail, among them both tests of aggregation at the start. So the exception stays. It covers payloads of 1,165 to 1,200 bytes, and RFC 8899 (section 4.1) allows data as probes.

## Gateways and operators have no exception

A third attempt made the first probe follow the first datagram that needs it, and then removed the exception for one role after another.
**Gateways and operators now send only validated sizes. A robot keeps the exception.** Percent missed in the first 4 s, with an MTU of 1,280 and payloads of 1,200 bytes, 40 seeds:

| Sender | Before | After |
| --- | --- | --- |
| Gateway | 3.8 | 0 |
| Robot | 3.2 | 3.2 |

| The exception is also removed for | Simulator tests that fail |
| --- | --- |
| A robot's joins | 3 |
| All paths, with the first probe on demand | 3. One is a real cost: 4.1 refusals instead of 2.7 on a link that is too slow alone |
| All paths, with the first probes of both ends at once | 5, or 8 with another sequence of random numbers. That cost is gone (2.7) |

**The failures of the last row seem to be chance, not a regression.** The two sets share only three tests, and include expected failures that pass. On 400 random scenarios the missed share changes by +0.01 ± 0.04 points.
The test that failed most often requires 98% of a driven robot's video in each of 25 seeds. Of 400 new seeds, 20 miss that with the exception and 10 without it, so today's sender passes about one set of 25 in four.
But any change of a robot's first packets changes every later random number in those tests. We neither changed their seeds nor searched for a variant that happens to pass them.

Two other designs were rejected:

- **Padding the handshake** would validate the size before the first datagram. A DCCP header holds at most 1,020 bytes, so the Noise payload would need padding that older releases reject.
  On the very paths that need it, the first Request would be lost, which lengthens each failover.
- **Ending the exception at the first lost datagram** gave 2.4% instead of 3.2%, and a higher p99 latency.

## What failed

- **Resetting the size when the peer challenges this end's address.** A robot changes its source port when it suspects throttling, so behind a policer it split
  every datagram, and 2 to 8% of the transmitted ones were lost. A sender whose own address changes relies on its device's MTU, ICMP and the black hole detection.
- **A search that could descend to the reference's own size.** With 90% loss of large packets, as
  behind a full queue, seed 3 lowered the limit to 64 bytes. The search now stops at an MTU of 576,
  where the confirming reference is itself large.
- **Probing only while the data plane calls the path responsive.** A black hole makes
  acknowledgements overdue, so on a single path the probes mostly waited: 10 of about 30 rounds ran
  in the first 3 s. Probing now pauses only if a whole round was unanswered too.
