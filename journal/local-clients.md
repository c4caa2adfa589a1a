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
