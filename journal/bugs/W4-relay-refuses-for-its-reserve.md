# W4: a gateway drops relayed datagrams that would be on time

## Found by

The operator search, seed 61001096, and `OpenRelayIssueTest`.

## Symptom

On legs that leave little time, a few accepted datagrams were `unknown`, with or without a move.

## Cause

Admission demands a reserve before the deadline. For an application, a refusal is backpressure, but for a relayed datagram it is a certain loss. Behind 4 ms of a long message, frames that would have arrived 2 ms early were dropped.

In seed 61001096, 19 ms of jitter made the rate of a 59 Mbit/s link seem to be 0.6 Mbit/s for about 20 ms.

## Fix

A relayed batch with a short lifetime needs no reserve if it ends within six packets, unless the gateway has recently refused a batch and such traffic takes over a quarter of the link.
With half, an overloaded distant link with 15 ms of jitter lost 236 control datagrams in six runs instead of 184.
`OpenRelayIssueTest` loses 8 datagrams instead of 50. It stays open: those 8 have waited behind a message on the first leg, and no longer fit the idle second one.

The dip of the rate stays open too. With this fix alone, seed 61001096 lost the next command instead, and it passes only since the timing of moves has changed.
The dips follow pairs of small packets whose spacing is jitter, while the estimate of that jitter is low. Without moves, 20 robots on that link lost 2 datagrams in 27 s before this fix, and none after it.

## Test

`RelayAdmissionTest.FramesThatFitBehindMessagesAreRelayed`
