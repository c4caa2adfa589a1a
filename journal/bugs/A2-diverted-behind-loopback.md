# Datagrams that were diverted behind the loopback device were delivered

## Found by

A model that tested the [second fix of A2](A2-sampled-firewall-proof.md).

## Symptom

With `tproxy`, or a rewritten port in `prerouting` or `input`, every datagram was `delivered` although the application got none. So were
those of an `SO_REUSEPORT` member that lived between two listings, if a program steered to it or the kernel had no `udp_diag`.

## Cause

The frame copy precedes these decisions, and the IP counters rise as for an arrival. The observed socket stayed empty, which counted as a read.

## Fix

| Option | Result |
| --- | --- |
| Require that each datagram is seen in the queue | Rejected. Of 10,000, a lookup directly after the send saw 9,998 for a reader on another core, 2,609 without pinning, 350 for one with a higher priority on the same core, and 79 for one that spins |
| The queue has not grown, and UDP's `InDatagrams` has not either (chosen) | Nobody has read anything, so the datagram is elsewhere. It applies to checked sends, and two of them void the proofs of one second, except those by a grown queue |
| The socket's `FWD_ALLOC` (chosen) | It is 0 until the first datagram, and at least a page afterwards. With `udp_diag`, this catches every rule that diverts all datagrams from the start. A probe socket shows whether the kernel behaves so |
| The number of sockets in `/proc/net/sockstat` (chosen without `udp_diag`) | A change causes a listing, so a brief member is seen. A reading takes 10 us, and is made at most every 100 us |
| The `COPIED` flag of `MSG_ZEROCOPY`, for an `ingress` filter | Rejected. It is set only for a datagram that passed the filter, but for all once any packet socket listens. It also raises a datagram's share of the application's buffer to 4,928 bytes |

The kernel frees a datagram's memory before it counts the read. In a test program on an overloaded machine, that looked like a diversion for 0 of 1,600,000
datagrams of blocking readers, and 2 of 400,000 of a spinning one. One such send therefore affects only its own outcome.

Datagrams that were `delivered` beyond those that the application read, with a rule that was added after half of 5 s (one run each):

| The rule leads to | Per second | Before | With `udp_diag` | Without |
| --- | --- | --- | --- | --- |
| An unread socket, by `tproxy` or a port | 200 | 500 | 0 | 0 |
| The same | 6,000 | 15,000 | 0 | 0 |
| A socket with a prompt reader | 200 | 500 | 177 | 18 |
| The same | 6,000 | 15,000 | 240 | 30 |

## What stays open

[A later fix](A2-sends-without-check.md) narrowed this list.

- If another socket's owner reads the datagram before the daemon's next system call, all queues, drop counts and counters equal those after a read by the
  application. Only a privileged process can list the rules, so no fix keeps `delivered` for a prompt reader. An unrelated read during the send hides
  a diversion too.
- An unchecked send has no reading of its own, so a rare diversion or a rare discard on the `ingress` hook is missed. Readings around every send would take
  2.6 cores at 50,000 per second, and other packets would still mask them.
- Without `udp_diag`, a member is missed if it lives for under 100 us, or if other sockets open and close in the same sample interval.

## Test

`DiversionTest`, `EgressTrackerTest.UncheckedSendsToBriefMemberAreNotDelivered`, and `test_datagrams_that_a_rule_diverts_behind_loopback_are_not_delivered`.
`DiversionTest.DivertedDatagramIsUnknownIfAnotherSocketIsReadDuringItsSend` and `test_rare_discards_of_an_ingress_filter_are_not_delivered` are expected to fail.

## Cost

Without a rule, all read datagrams stayed `delivered` for blocking, spinning and polling readers at both rates. The gateway took 1 to 6% more CPU time
with `udp_diag` (one run each), and 0 to 23% more without it (three alternating runs on a busy machine).
