# When a forwarded datagram is `delivered`

Replaced by `channel-receipts.md`. The settling of datagrams and the stall timeout still apply.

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

A stall is detected by the age of the backlog, not by a queue that stands still, because a slow reader makes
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

## Kernels without udp_diag

On such a kernel every socket was unobserved: 744 of 1,000 commands that overflowed a stalled socket were `delivered`, and
any second sender took over a channel. We wanted one source for all kernels.

| Source | Result |
| --- | --- |
| `/proc/net/udp` alone | It has the queue and the drops. One reading took 0.12 ms with 5 sockets, 0.7 ms with 250, 17 ms with 3,000 and 52 ms with 6,000, because each page restarts the kernel's walk. A gateway has a socket per robot and channel, and samples every 2 ms |
| The sender's `SIOCOUTQ` or zero-copy completions | Not built: loopback releases the sender's memory before the receiver is found |
| `RcvbufErrors` of the namespace | Not built: it names no socket, and shows no stall |
| `pidfd_getfd`, or BPF | Not built: they need privileges and recent kernels |
| One tracker with two sources (chosen, b25ac9a) | `sock_diag` if it finds a probe socket at the start, else `/proc/net/udp` at an interval that grows with the table |

The table lacks the buffer's size, so an overflow is detected afterwards and is `unknown`. It also lacks the choice of `SO_REUSEPORT`,
so all candidate sockets count as one, which proves a read only when it is empty.

## Confirming reads

`delivered` still covered datagrams that were queued for an application that then died, and all that were lost towards another host.
The option rejected above does work: the kernel frees memory late but never early, so the lower bound on the bytes read is a proof. A datagram now waits for it, for at most 1.25 s.
An unobserved destination confirms nothing. `trust_network` restores the old meaning, for sites that need outcomes and accept that.

## Regular readers

The age of the backlog was the wrong signal in two ways. Linux moves all waiting datagrams to a reader queue and frees them only
when that is empty, so a reader that was 71 ms behind looked 142 ms behind, and lost 186 of 1,000. And an application that empties its socket five times per second lost half.

| Option | Result |
| --- | --- |
| Keep forwarding, and report `unknown` | Not built: a stalled application reads a whole buffer of old commands, 256 instead of 20 |
| One longer timeout | Not built: 200 ms for the poller means 40 old commands after every stall |
| Time without a read, and twice that for the backlog's age | The reader that is behind loses nothing, because it frees memory every 71 ms |
| Also learn the interval (chosen) | The poller gets 200 of 200, and a stall still queues 20 |

Only the first wait after the application had caught up is learned. Otherwise a reader that is too slow would raise its own timeout
with its backlog. The second longest recent wait counts, so one stall teaches nothing. The first version allowed 1.25 s until it had seen 8 reads,
and an application that never read got 250 commands; 300 ms still covers five reads per second from the first datagram.

## Proof of arrival

An empty queue also describes a socket that the datagram never entered: NAT, a firewall and `SO_REUSEPORT` all lie between the
send and the socket that a lookup names. A UDP socket has no count of received datagrams.

| Option | Result |
| --- | --- |
| Observe loopback addresses only | Not built: an application on the host's LAN address would lose `delivered`, and rules also apply to loopback |
| See each datagram in the queue | Not built alone: a waiting application on the same core reads before the send call returns |
| A malformed probe that raises a drop counter | Not built: it needs a raw socket for IPv4, and wakes the application |
| A transmit timestamp (chosen for NAT) | The kernel returns the frame as the device sent it, so it shows the device and the addresses after NAT |
| `InReceives` less `InDelivers` of the namespace (chosen for firewalls) | Loopback delivers within the send call, so no increase around it proves that the datagram passed. A reading takes 26 us, or 34 us for IPv6 |
| A lookup with each flow's own addresses | Not built: a lookup has no packet, so it ignores a steering program |
| A listing of all sockets on the address (chosen for groups) | Each other member must have read what it held after the send, or have had a constant queue for 300 ms |

The counters name no socket, and two readings for each of 50,000 sends per second would take 2.6 cores. So only some sends have readings
of their own. At first these stood for the rest when packets were discarded, and a rule that dropped 2% gave a false `delivered`. Now
a datagram without a proof is `unknown`, and the checked sends only decide whether it counts as missed. Every send is traced, for 1.1 us.

A single reading is no count of discarded packets. `InDelivers` rises only after the transport protocol has returned, so beside 1, 2 and 4
threads that sent to a closed port, 54%, 68% and 80% of 100,000 readings were too high, up to 127 in a row. About one was too low. Both errors
made outcomes `unknown` in `tools/promise_check`, and could hide a discarded datagram. `DiscardHistory` therefore accepts a count only
from two readings. That is not exact if every one of 32 readings meets a packet in flight, and a real discard then replaces it.

The growth of the queue is a proof only for the sole sender. Another process is detected when the queue exceeds what the daemon has sent.

One listing per observed socket saturated a worker at 120 connected sockets. One listing per worker now covers the range of all ports.

The listing also replaced the rule that only an empty group proves a read without `udp_diag`. Two readers with different phases are never empty together.
