# A packet in flight hid a firewall's discard

## Found by

A model that tested the UDP channels of a gateway with several workers.

## Symptom

An `input` rule dropped all datagrams for the application, and 15 to 19 of 33,570 were `delivered`.

## Cause

By reading: a packet that another core is processing counts as discarded. If it stays there for two readings, `DiscardHistory` accepts that count. Its delivery
during the send then cancels the discard of the datagram. Such a check was trusted although all checks around it had failed.

## Fix

Only a grown queue proves an arrival for a second after a checked send has not reached IP. On a busy host, other packets always do reach it. So the same
applies while packets are discarded, and 14 of the socket's latest 16 checks have failed without a growth of its queue.

A whole second after every such send left 5,958 read datagrams `unknown` in the first case under [Cost](#cost). Ending it after 8 successful checks in a row let 1 of 88
drops of a 2% rule be `delivered`. So it ends early only until a send is missing again within a second.

One run each with three workers:

| Traffic | Dropped | `delivered` before | Now |
| --- | --- | --- | --- |
| 24 robots | 33,560 | 16 | 0 |
| 24,000 per second in batches | 167,850 | 36 | 0 |
| 12 robots beside a flood | 16,780 | 1 | 0 |

## What stays open

A rule that drops few datagrams, or its first ones on a busy host, leaves no failed checks nearby. Each of those can still be hidden.
The counters are then the same as if another packet had been discarded just before the send.

## Test

`EgressTrackerTest.CountersConfirmNothingAfterDiscardedSend`, `SocketChecksTest.SingleSuccessAmongFailedChecksProvesNothing` and `ConsecutiveSuccessesEndEffectOfMissingSend`.
`DiscardHistoryTest.PacketInFlightDuringTwoIdleReadingsDoesNotHideDiscard` is expected to fail.

## Cost

While a rule drops some of an application's datagrams, and for up to a second afterwards, the others are `unknown` unless they were seen in the queue, which needs `udp_diag`.
They do not count as missed if their own check succeeded. With a prompt reader, 28,800 datagrams and a rule for 0.3 s of every 2 s:

| The rule drops | False `delivered` before | Now | Read and `unknown` before | Now |
| --- | --- | --- | --- | --- |
| All | 6 | 0 | 13 | 134 |
| 2% | 0 | 0 | 104 | 6,098 |
| 2%, without `udp_diag` | 1 | 0 | 64 | 16,924 |
