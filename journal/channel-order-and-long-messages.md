# Channel order and long messages

## Problems

Measured at 449e8c0 on real processes:

- A `high` datagram overtook the `normal` one sent 2 ms earlier on its channel in up to 100 of 200 pairs. The hold
  delayed only the lower priority, and the queue was ordered by priority alone.
- A message took its sequence number with its first fragment. On one path of 5 Mbit/s, 256 KiB every 2 s left 83% of
  the control datagrams on time. On two paths, control ended the receiver's wait for the message, and all 10 were lost.
- The first fragment allocated and zeroed the declared size: 160 µs for 256 bytes, with no bound per worker.

## Order of a channel

| Option | Result |
| --- | --- |
| Release only the hold | Not built. A congestion window, a pacer and a move reorder the channel too |
| One FIFO queue per channel, without inheritance | Not built. `stop` would wait for the hold of `drive`, and behind any `normal` traffic |
| Priority inheritance, with a limit on the wait | Chosen (8638960). 0 of 200 pairs inverted |

A long message and a later datagram with a short lifetime on the *same* channel cannot both arrive. If the later one
has the higher priority, the message is dropped after a third of the later one's lifetime. Otherwise the later one is
refused. Only the hold and the position in the queue are inherited: a promoted message keeps its own pacing budget and
its deadline, or it would delay the control traffic of other channels.

A planned move had a second way to reorder: a held batch near its deadline took the new connection while the old one
still transmitted a message of its channel. The same rule now applies there (741903d).

The search first drew the shared channel, the direction and the rate of each flow independently. It then found a queue
that ignored channels in 0 of 300 seeds. With two flows of one direction drawn together, it finds it in 4 (21a7904).

## Long messages

| Option | Result |
| --- | --- |
| Refuse a message that outlasts the control traffic's lifetime | An earlier prototype refused 7 of 10 |
| One order per channel | Not built. Gaps, delivery reports, logs and reconciliation would each need 256 sequences |
| The last fragment takes the sequence number | Chosen (8638960). It costs 4 bytes per fragment for a message number |
| Take the number only when all other fragments are acknowledged | Not built. It adds a round trip to every video frame that is sent as a message |

Three details keep the promises exact:

- An abandoned message was partly sent, so it cannot be refused. It takes a sequence number then, and is a gap and
  `unknown`. Later packets name their own subflow as its path, so the receiver does not wait for it.
- The other fragments carry the next unused sequence number. They thus still prove earlier losses on their subflow.
- Within a priority, the earliest deadline leaves first. Otherwise a message would still block control when both have
  the default priority.

The new numbering gains nothing without per-packet pacing, because the message then waits in the link's queue.
Simulated: 3 robots for 22 s, 256 KiB at `low` every 2 s with a lifetime of 2 s, and 100 `high` datagrams per second.
Cells are the percentages of control datagrams and of messages on time, for one seed.

| Paths, with one-way delays | New numbering alone | With pacing (aedf86a) |
| --- | --- | --- |
| 5 Mbit/s, queue of 200 ms | 96.0 / 0 | 100 / 100 |
| 5 Mbit/s, queue of 1 s | 82.9 / 100 | 100 / 100 |
| Two of 5 Mbit/s | 96.1 / 0 | 100 / 100 |
| 3 Mbit/s at 15 ms, 10 Mbit/s at 250 ms | 95.5 / 0 | 100 / 100 |
| 8 Mbit/s at 15 ms, 2 Mbit/s at 50 ms | 96.5 / 0 | 99.8 / 90 |
| Two of 6 Mbit/s with 25 ms of jitter | 95.7 / 3 | 99.8 / 90 |

In the last two rows, the misses of the runs that were inspected fell on the first messages, before the links were
measured. With 0.9 Mbit/s of video as well, the last row has 98.0 / 74. Pacing by the measured queue delay in addition
to the modelled backlog gave no consistent gain there, and was dropped.

Pacing exposed two faults of the queue:

- Shorter lifetimes pass a message, so on a half-full link it was admitted, transmitted for 2 s and then abandoned: 6%
  arrived. Admission now expects the recent rate of short lifetimes to continue, and refuses 30 of 32 (70326ca). That
  first version also counted the expected bytes against the congestion window, and so refused small datagrams (87aa461).
- One queue for all channels was scanned for each packet. 20,000 datagrams per second with a lifetime of 2 s took
  12 s to simulate, against 0.3 s with one queue per channel (5d3dc87).

### On a relay's legs

A gateway relayed a robot's stream in the robot's order, so there a message still delayed what followed it. In the scenario above
with two paths, the operator got 100% of the stream at 100 Mbit/s, 97% at 20 Mbit/s and 89% at 8 Mbit/s.

| Option | Result |
| --- | --- |
| A subchannel per channel, and the operator numbers everything | Not built. A loss on the first leg has no channel, and all numbers would differ from the robot's |
| Messages on a second subchannel of the same priority | Not built. A subchannel ranks by its oldest batch, so a lease status of 500 ms would put control behind a message |
| **A placeholder in the stream, and the message at low priority** | Numbers differ only while a message is being passed, and a lost message is still a gap |

Three more faults showed once the search had slow links. Each let a message build a queue that two legs had no time for:

- A first leg gave a message a third of the slack of short-lived datagrams, but did not know that the second leg needs half of their lifetime.
- The budget applied only above 16 packets, which are 42 ms at 4 Mbit/s, and not in a message's last 300 ms.
- The record of the shortest lifetime expired once per second, until the next short-lived datagram.

With 250 kB per second and 20 kB twice per second beside 100 datagrams per second, over 8 and 6 Mbit/s at 60 ms RTT each, 58.3% of the
robot's datagrams were on time at 0c16164. With all but the last fix it was 99.5%, and now it is 100%.

## Reassembly

One connection's reassembler by itself, on one core of an AMD EPYC virtual machine, three runs:

| Design | A lone fragment of 256 bytes | Its memory | A whole message of 256 KiB |
| --- | --- | --- | --- |
| Allocate the declared size (449e8c0) | 154 to 163 µs | 256 KiB | 10 to 11 µs |
| Pooled buffers, joined with `std::ranges::copy` | 0.10 to 0.19 µs | 2 KiB | 104 to 197 µs |
| The same with `memcpy` (3fe1d9c) | 0.10 to 0.17 µs | 2 KiB | 22 to 31 µs |

GCC 12 compiled that `std::ranges::copy` to a slow loop. The second copy that remains costs 0.1 µs per fragment.

The bound per worker is the dynamic threshold of Choudhury and Hahne: a connection may hold no more than is still
free. Many greedy connections converge to equal shares, and one more share stays free. Equal fixed shares would give
each of 4,096 connections 64 KiB, less than one message. Evicting from the largest holder needs an index of all
connections. Neither was built.
