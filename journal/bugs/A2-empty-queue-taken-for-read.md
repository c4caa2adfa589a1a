# An empty queue counted as a read

## Found by

A model that tested the UDP channels. A model that tested the connectors added two triggers.

## Symptom

Datagrams that nobody read were `delivered`: 1,000 of 1,000 behind a container's published port, and all that a firewall
discarded, that went to a multicast group without a member, or to another host's address that could be bound. So were
those for a new `SO_REUSEPORT` member that exited, those of a socket connected to itself, those of a worker that missed
another worker's ICMP error, and those read after 2.4 s while the daemon was paused.

## Cause

The tracker looked up the socket that should receive a flow, and took its empty queue for a read. Nothing showed that
the datagram had entered it. ICMP errors were per worker, a hashed source port could be the `forward` port, and the
limit of 1.25 s was checked only for unread datagrams.

## Fix

Each step now has its evidence: the frame that the loopback device sent, the namespace's count of discarded packets, and
a listing of all sockets on the address. [The design](../egress-confirmation.md#proof-of-arrival) has the rejected
options. Workers share ICMP errors, source ports avoid all configured ports, and the time of a read is bounded by a
clock reading after the sample.

## Test

`tests/e2e/test_channel_outcomes.py`, `EgressTrackerTest`, and `PortRegistryTest.NeverBindsPortOfApplication`.

## Cost

A checked send reads the counters up to three times, at 26 us each on a host with 32 cores; one reading precedes the hand-over. An
outcome is up to 12 ms later. Datagrams that were read while the daemon was paused for over 1.25 s are `unknown`.

The first fix had [faults of its own](A2-sampled-firewall-proof.md).
