# The log had a gap for a datagram that was read

## Found by

Models that tested the UDP channels, the storage, and recorded histories.

## Symptom

`reconcile` said `not_delivered` for 30 to 54 read datagrams after a second `SIGTERM`, and for the last 50 ms of an
application behind NAT that exited.

## Cause

A receipt's default is `dropped`, and the tracker changed that only when it settled the datagram, so an exit logged
everything that it held as a gap. An ICMP error from a local address counted as proof for all datagrams of the last 50
ms.

## Fix

A receipt becomes `unknown` at the send, and `mark_unread` of another copy cannot undo that. A sent datagram is a gap
only if the loopback device sent it to a port without a socket, and the ICMP error came within that send call.

## Test

`test_second_signal_logs_no_gap_for_datagram_in_the_socket`, `test_exit_behind_nat_logs_no_gap_for_read_datagram`, and
`EgressTrackerTest.SentDatagramIsUnknownAfterExit`.

## Cost

Datagrams for a closed port behind NAT are `indeterminate` instead of `not_delivered`.
