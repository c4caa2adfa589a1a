# When a forwarded datagram is `delivered`

## Problem

The daemon logged a datagram as delivered when it took it from the endpoint. Three things could still lose it:
the deadline check before the send (68 to 94 of 35,000 with deadlines aimed at pauses), a closed port, and the
full socket of a stalled application (2,107 of 2,201, with the status `ok`). A send to a full local socket
succeeds, so its result proves nothing.

## Settling later

The endpoint now hands a datagram out unsettled. The ledger keeps it, and everything after it, out of the log
until the daemon states a disposition, so records stay in order and the format is unchanged. A reference-counted
`Receipt` makes the safe result the default: a datagram that nobody confirms is a gap. That also covers fan-out
to a UDP channel, local clients and an operator without a table of pending receivers.

Two dispositions were not enough. If a socket's drop counter rises while two processes send to it, nobody knows
whose datagram was dropped, and a gap record would make `reconcile` say `not_delivered` of a datagram that was
read. The third, `unknown`, writes no record.

## Evidence

| Option | Result |
| --- | --- |
| `sock_diag` after every send | Not built: two more system calls per datagram |
| `sock_diag` every 100 ms | Not built: the buffer overflows between samples, and every datagram of the interval is then unknown |
| A sample at most 2 ms old before a send, and one within 2 ms after; never fill the buffer (chosen) | Exact counts: 419 read and 581 gaps of 1,000 commands in a 3 s stall; 35,229 confirmed and 35,229 received under pauses |
| Confirm only once the application has read | Not built: the kernel shows bytes of memory, not datagrams, and frees them in batches |
| No socket found means a closed port | Rejected: DNAT to a container, and a kernel without `udp_diag`, look the same. Only an ICMP error proves it |

A stall is judged by the age of the backlog, not by a queue that stands still, because a slow reader makes
progress and still reads old commands. 20 commands were read late in the 3 s stall, instead of 256.

Three first versions were wrong:

- The stall rule also cut off programs that open a large buffer and read it only at their end, which several
  existing test scripts do. Exempting a socket with a raised `SO_RCVBUF` until its first read was wrong: the
  [independent check](independent-check.md) got 771 stale commands that way, and the exemption was deleted.
- One gap notice spanned a whole stall. `tools/promise_check` found 13 sequence numbers that were in that gap and
  also delivered or reported on another channel. The gaps are now exact.
- An unread gap notice counted as a stall, so an application that read once a second could get notices only.
  Two guesses at the cause, both about other notices, changed nothing. Only datagrams start the timeout now.

## Cost

The daemon's cores for 200 `economy` robots on one worker, three alternating runs on a shared machine with a load
average of 20. The second column includes other changes of this release, so it is not the cost of this one alone.

| Load | 0.1.0 | With receipts, ports and samples |
| --- | --- | --- |
| Evenly spaced | 0.55, 0.61, 0.57 | 0.59, 0.96, 0.67 |
| Frames of 7 | 0.34, 0.35, 0.38 | 0.39, 0.39, 0.34 |

In a profile, no netlink function reaches 0.6% of the worker. The new time is spread over the first access to each
robot's state in the port, the channel and the ledger, at 1 to 1.4% each.
