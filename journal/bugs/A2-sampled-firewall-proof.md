# The proof of arrival was a sample, and its readings were noisy

## Found by

Models that tested the fix of [A2](A2-empty-queue-taken-for-read.md), and `tools/promise_check`.

## Symptom

- Above 400 sends per second, datagrams that a rule discarded or redirected now and then were `delivered`.
- Packets to closed ports, and without `udp_diag` sockets that opened and closed, made read datagrams `unknown`. That also failed
  `log_is_complete` of `tools/promise_check` now and then.
- With 120 connected application sockets, a worker was saturated and 66% of the traffic was lost.

## Cause

- Checked sends stood for the others. A discarded datagram could also count as a read of an earlier one.
- A reading of the counters includes the packets in flight on other cores, and is not atomic.
- `/proc/net/udp` skips lines when sockets close, and two listings without a socket closed it.
- Each observed socket had its own listing of the kernel's table every 10 ms.

## Fix

Every send is traced, and `delivered` needs an interval without a discarded packet from `DiscardHistory`. A listing that lacks an
observed socket is repeated until the table is stable. `ReceiverRegistry` makes one listing per worker. A datagram without a proof
counts as missed only if a checked send has not reached IP, or none has arrived, within a second.
[The design](../egress-confirmation.md#proof-of-arrival) has the measurements.

`log_is_complete` also demanded a record where the manual says `unknown`: after a pause of the daemon, and for a deadline that passes
during the send call. It now excuses the datagrams at the start of a pause of 1.2 s, and three send calls near their deadline.

A model that tested this fix found more:

| Case | Fix |
| --- | --- |
| An `SO_REUSEPORT` member that lived between two listings: up to 94 false `delivered` | Each send has its own lookup |
| RPS on the loopback device: 60% `unknown`, and 4 to 7 of 100 discarded datagrams `delivered` | Probes to a socket of the daemon show late arrivals, and it then takes no sample or counter within 20 ms of the send for a proof. Reading the setting failed, because `/sys` can belong to another namespace |
| 23% `unknown` for an application that polls, beside 20 discarded packets per second | The queue's observed decreases prove a read too, not only an empty queue |
| `tproxy` or a rewritten port behind the loopback device: false `delivered` | None. The counters rise as for an arrival, and a queue that does not grow also describes a prompt reader. Only a privileged process can see the rules |

## Test

`test_rare_losses_at_a_high_rate_are_not_delivered`, `DiscardHistoryTest`, `ReceiverRegistryTest`, `SharedBufferTest`, and
`EgressTrackerTest.ReadDatagramsAreDeliveredWhile*`.

## Cost

Each send takes 1.1 us more for its trace, and one `sock_diag` request. While a firewall discards packets, a worker spends up to 26% of a core on readings, and above 2,000 sends
per second some outcomes are `unknown`. A filter on the loopback device's `ingress` hook is invisible to unchecked sends.
