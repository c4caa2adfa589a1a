# Local clients

## Problem

Would-block, outcomes, gaps and the send rate needed the library, and a takeover needed the daemon. A driven robot
needs both. The goals were under 0.5 ms more at p99, and less gateway CPU than a UDP channel. Only the design below was
built; the alternatives were rejected by argument, not by measurement.

## What `delivered` means

The log must not record a gap for a datagram that `receive` returned, nor a delivery for one that it did not.

| Option | Fault |
| --- | --- |
| Acknowledge on the socket after `receive` | A client that is killed or paused in between leaves a false gap |
| Acknowledge before the deadline check | A false delivery if the check then fails, and a system call and a wake-up per datagram |
| Payloads in a shared ring | Exact, but the daemon would parse memory that a client can change, and needs its own flow control |
| Payloads on the socket, one shared word per datagram (chosen) | The worker must poll the words |

`receive` takes the word with a compare-and-swap, and the worker revokes it with an exchange at the deadline or when
the client has gone. It polls after each round of packets and otherwise every 4 ms, and only while a claim is open.

## Would-block

A send that never waits cannot return the transport's refusal. A copy of the admission state in the client would be
stale, and wrong with several clients. So a send waits for the reply, up to `reply_timeout`. A paused daemon needs a
timeout anyway, after which the refusal becomes an `OutcomeReport`; a timeout of 0 is then the asynchronous design
without a second mechanism.

## One socket per worker

With one socket per client, a gateway's datagrams would cross a thread. The listener instead passes the client one
socket per worker, and each worker writes a whole round with one system call.

## Measurements

Three alternating runs of 250 robots on one worker, on a shared 32-core machine with a load average of 45 to 70.

| Daemon's cores | Evenly spaced | Frames of 7 |
| --- | --- | --- |
| Local client | 0.41, 0.46, 0.53 | 0.41, 0.42, 0.42 |
| UDP channel | 0.63, 0.71, 0.75 | 0.47, 0.49, 0.58 |

Frames gain less, because a UDP channel already sends a frame with one `UDP_SEGMENT` call.

The added latency was hard to see. With the default profile, p99 is 10 to 13 ms for every interface, the library too.
With `low-latency` at nice -10, the median p99 of five runs was 0.57 ms for the library, 1.01 with a client at one end
and 1.14 at both, but the library alone ranged from 0.34 to 2.2. With real-time priority it was 0.33, 0.69 and 0.70 ms.
Two of those five runs with two clients still had 2.2 and 24 ms, for a cause that was not found. The medians are
steady: 0.17, 0.28 and 0.35 ms.

## Stalled clients

At 449e8c0 each client had 8 MiB of backlog per worker, kept it after expiry, and cost a map update per datagram. 200 robots
used a gateway on one core, beside a healthy UDP application; one run each.

| 120 stalled clients | Resident set, MiB | On time while 88 of them attach | On time afterwards |
| --- | --- | --- | --- |
| 449e8c0 | 1,388 | 29 to 33% | 77 to 83% |
| Shared budget and suspension (b25ac9a) | 76 | 53% | 99.96% |

The two changes were not measured separately. A suspended client is in no routing list. The worker keeps one position per
connection for all clients, and a suspension copies those positions, so the gap is a difference of two numbers. The
price is that this gap also spans other channels. A fixed part of the budget without withdrawing the backlog was rejected: clients that
attach and stall one by one keep the large parts that they had, about 140 MiB in all.

The onset remains. Until a socket is full, a stalled client cannot be told from a healthy one, and 88 healthy clients
of all traffic overload that core too. A small first allowance for new clients was not built.

## Coalescing writes

Every worker woke every client at each pass of its event loop. A session now writes at once if its last write is 2 ms old, and otherwise at
the first pass after that, with the 4 ms poll timer as the bound. Sparse traffic therefore waits for nothing, and there is no new timer. High priority, a
near deadline and replies write at once, so a client that gets high priority at every pass gains nothing. Robots and operators do not
coalesce: they have one worker, and little to save.

CPU µs per datagram of daemon and clients, three alternating runs on an idle 32-core machine:

| | 449e8c0 | b25ac9a without coalescing | b25ac9a |
| --- | --- | --- | --- |
| 1,000 robots, 8 workers, 8 clients | 23.4, 22.6, 24.0 | 22.8, 22.5, 24.4 | 17.2, 18.1, 17.6 |
| 250 robots, 1 worker, 1 client | 8.8, 9.1, 9.5 | 8.2, 9.2, 10.1 | 7.6, 8.0, 8.6 |

The median latency rose from 1.8 to 2.7 ms. Two runs with 8 workers were not all on time: 99.5% with coalescing and 98.0% without.

## Send identifiers

The worker no longer keeps a table from its identifiers to the clients'. The send token holds the client and the low 39 bits of the
client's identifier, and the client's latest identifier restores the others. The application's own token does not fit beside them, so
the client keeps a table of those, only for sends that have one.
