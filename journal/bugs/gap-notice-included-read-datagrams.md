# A gap notice included datagrams that were read

## Found by

The model that made overflows produce gap notices, as a limit of that fix.

## Symptom

Without `udp_diag` and above 2,000 datagrams per second, the notice after an overflow also named datagrams that the application got: 12 to 40 of a burst of 200.

## Cause

Only a checked send had readings of UDP's `InErrors`. Every other datagram of a sample with drops counted as possibly dropped.

## Attempt, undone

Every send of a channel with a header to a socket that can overflow was followed by one reading, which made the notices exact for a sole sender.
A reading takes 26 us on a host with 32 cores. A model that tested the change found that this overloads a worker without `udp_diag`: at 20,000
datagrams per second and with a prompt reader, 31,700 and 33,970 of 100,000 sends were refused, and none before. That is worse than an inexact
notice. A limit on the rate of these readings is what checked sends already have, so they were removed. In one run, no send was then refused.

The counter also names neither a socket nor a sender. If another process or worker overflows the socket between two readings, the daemon cannot tell
whose datagram was dropped: either order leaves the same queue and the same counts. It then reports the gap, because a loss without one is worse.

## Fix, in part

Any two readings with the same `InErrors` now clear all sends between them, at no cost. And 512 checks are reserved for sends at which the socket may be
full, so those to a prompt reader no longer use them up. The rate of checks is the same.

A repeated run of the test under load showed two more causes, in 5 of about 200 runs:

- **A batch crossed the limit.** The choice between one send call and single checked sends looked only at what was already sent. After a sample of 79 datagrams, a batch of 16
  overflowed the socket, and its 14 read datagrams were in the gap. The choice now counts the batch. That costs single sends somewhat earlier.
- **One late probe.** For 10 s after the loopback device has deferred a probe, any send may take 20 ms to arrive, so all those before an overflow are in doubt. That is open.
  The other tests of `FullSocketTest` wait for their probes, because their subject is a prompt device.

## Other attempts

| Attempt | Result |
| --- | --- |
| A worker waits up to 0.3 ms for another's checked send | With 2 to 4 workers, 1 to 5 of about 250 gaps were false, and 0 to 6 without it |
| The same for up to 3 ms | 0 to 1. Not kept: a preempted worker would hold up all robots of the others |
| A new type of notice for an unproven loss | Not built. Programs that follow the manual ignore it, so they would have losses without a gap |

A notice enters the socket after the datagram, so an application can always ignore the numbers that it has already read.

## Test

`FullSocketTest.GapNoticeIsExactAboveRateOfCheckedSends`.
`WithoutUdpDiagTest.GapNoticeIsExactIfAnotherSenderOverflowsSocketDuringSend`, `FullSocketTest.GapNoticeIsExactInContinualOverflow` and `GapNoticeIsExactAfterLateLoopbackPacket` are expected to fail.
