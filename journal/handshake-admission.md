# Handshake admission

## Problem

A handshake costs a worker 192 µs (190-197; `crypto_benchmark`, five X25519 operations), as much as dozens of
packets. Three cases compete: a failover, which needs a few hundred handshakes at once; 3,000 robots
connecting together, which must take under 3 s without established connections missing deadlines; and a flood.

All figures are from virtual time, with temporary drivers around `tests/endpoint/test_fleet.h`.

## Drop or queue

About 300 robots move to one worker; time from the crash in ms, median / p99 / maximum.

| Design | 30 and 70 ms RTT | One path of 100 ms RTT | Handshakes without interruption |
| --- | --- | --- | --- |
| Token bucket of 2,400/s; cookies after a burst of 16, as in WireGuard; drop the excess | 644 / 752 / 842 | 969 / 1,145 / 1,203 | 32 |
| Queue of 1,024 paced at 2,400/s; cookies after a burst of 768 | 631 / 698 / 717 | 885 / 963 / 1,028 | 8 |

The first design treated every failover as a flood, and cost most robots a cookie round trip and some a
retransmission. The queue replaced it.

## A fixed rate is not enough

The wrong guess was that limiting handshakes to half of a worker's time protects the other half. Runs on
processes collapsed, but on a machine too loaded to prove why, so the worker was given a modelled service time:
4 µs per received packet plus the measured time of checking a Request, 5.5 µs per sent packet, 220 µs per
handshake. Joins, MTU probes, cookies and repeated Requests together cost about as much as the handshakes. Once
packets wait some 70 ms, every connection suspects its peer and probes all paths, which keeps the worker overloaded
after the last handshake.

3,000 idle two-path robots connect at one instant to one worker that carries 100 robots at 200 datagrams/s:

| At 2,000 handshakes/s | All connected (ms) | Longest socket delay (ms) | Missed, of 120,100 |
| --- | --- | --- | --- |
| Fixed rate | 1,956 | 461 | 99,900 |
| Only: 8 times slower while packets wait over 5 ms | 2,631 | 88 | 0 |
| Only: drop new Requests while packets wait over 5 ms | 2,861 | 108 | 375 |
| Both | 2,653 | 22 | 0 |
| **Both, but only once cookies are demanded** | 2,683 | 26 | 0 |

A lower fixed rate, 1,600/s, still missed 99,900. The last condition keeps a gateway on a noisy host from slowing
a failover. With it, the same robots connect in 1,743 ms to an empty worker, and beside 300 busy robots in 340 ms
to 6 workers and 192 ms to 12, with no miss.

Still open: the probing can sustain an overload from any other cause, on a worker with thousands of connections.
