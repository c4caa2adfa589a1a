# Datagrams whose diversion check had not run were delivered

## Found by

A model that tested the [limit on listings](socket-listings-overloaded-worker.md) and the [exemption of groups](steered-datagrams-were-unknown.md).

## Symptom

A port rewrite for the last of 8 channels that send in the same tick gave 40 false `delivered` of 40 without `udp_diag`. So did a later rule for an
`SO_REUSEPORT` group, on every kernel.

## Cause

A send without a check counted as if the check had passed. The first channels of each tick took all tokens: 4 for listings, and 8 for readings of the
counters, so the ninth channel had no check with `udp_diag` either. Groups had no check at all.

## Fix

- A datagram needs a sign that its socket receives: a queue that grew, or a read during a checked send. If the latest one is over 10 ms old, it waits
  for a later one, and a diversion before that makes it `unknown`. Without any sign it is `unknown`. The last datagrams of a stream get no later
  check, so one from the preceding 500 ms counts after a wait of 500 ms.
- A socket without a sign for 50 ms has reserved readings, and may borrow listings in proportion to its wait.
- The check of a group lists all members.
- After a diversion, 4 to 12 consecutive reads are no sign, since they may be those of other sockets.
- An unchecked send whose two lookups show no growth gets a reading, as long as no socket has been read since the latest check.
- `sock_diag` reports each destroyed UDP socket to unprivileged listeners: within 13 us at the median, and 0.65 ms at most, of 3,000. One that no listing
  has shown voids the pending proofs of its address. That covers a member of any short life.

False `delivered` of 40 diverted datagrams, at 10 per second and channel:

| Case | Before | After |
| --- | --- | --- |
| 8 channels, 100 idle sockets, no `udp_diag` | 40 | 0 to 8 in 6 runs |
| 16 channels, with `udp_diag` | Not measured | 0 |
| A group, steered or not, with or without `udp_diag` | All | 0 |
| 16 channels with blocking readers, 100 idle sockets, no `udp_diag` | Not measured | 0 |
| The same with readers that poll every 20 ms | 42 of 50 | 0 to 12 in 8 runs. With fewer doubtful reads and slower listings, 0 to 24 in 8 |

In the first and the last case, another application probably reads during the listing, which hides a diversion.

## What no unprivileged process can know

Take two hosts. On the first, the application reads the datagram before the daemon's next system call. On the second, a rule leads it to another socket,
and some process reads any datagram in that time. The daemon can observe the following, and each is the same on both:

| Source | Why it is the same |
| --- | --- |
| The send call, its frame copy and ICMP | They precede the rule, or need a closed port |
| The application's socket, by `sock_diag` or `/proc/net/udp` | It has a count of drops, and none of datagrams. Its queue is empty and its `FWD_ALLOC` one page |
| The counters of IP and UDP | They name no socket. One packet was delivered, and one datagram read |
| The queues of all other sockets | They are empty if the rule's target is the one that was read |
| The rules, conntrack, packet sockets, BPF, another user's descriptors | They need a capability |

So the daemon must report both or neither as `delivered`. A reader on the daemon's core, or one that spins, is the first host for 96 to 99% of
its datagrams, and an ordinary application must get `delivered`. The same holds for a rare diversion beside a prompt reader: its read of the previous
datagram hides it, unless the counters are read before each send, which [overloads a worker](gap-notice-included-read-datagrams.md).

## Test

`EgressTrackerTest.DiversionOfLastOfManyApplicationsIsNoticed`, `EgressTrackerTest.LaterDiversionOfGroupIsNoticed`, `SocketChecksTest`,
`SharedBufferTest.SingleDivertedDatagramOfBurstIsNotDelivered`, and with `udp_diag` `DiversionTest.DivertedDatagramIsUnknownIfAnotherSocketIsReadDuringItsSend`.
That one is expected to fail without `udp_diag`, like `test_diverted_datagrams_beside_another_reader_are_not_delivered` and
`test_rare_discards_of_an_ingress_filter_are_not_delivered`.

## Cost

If a worker has more sends than checks and several applications, the last outcomes of a stream can take 500 ms. An application that replies through
brief sockets on its own address gets `unknown` for the datagrams that the daemon has not seen in its queue.
