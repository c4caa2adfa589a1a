# Frames on slow, distant legs were accepted and missed

## Found by

A model that checked recorded histories.

## Symptom

On two legs of 50 ms RTT and 4 Mbit/s, datagrams were accepted and missed, with or without a move. In the simulator, no frame of 12 kB arrived whole, although it needs only 129 of its 150 ms.

## Cause

A gateway collects a frame until 25 ms are left beyond the operator's round trip. It forgot that what it has collected must still cross the operator's link, so it paid a frame's transmission time twice.

## Fix

It also counts the delay that collecting has added: the lesser of the time since the frame's first datagram, and the collected bytes' time on the operator's link.

| Whole frames, by legs and frame size | Before | With the bytes' time alone | Now |
| --- | --- | --- | --- |
| 50 ms, 4 and 4 Mbit/s; 12 and 14 kB | 0% | 100% | 100% |
| The same; 18 kB | 0% | 0% | 0% |
| 30 ms, 4 and 4 Mbit/s; 30 kB | 0% | 0% | 0% |
| 30 ms, 20 and 4 Mbit/s; 30 kB | 100% | 0% | 100% |
| 20 ms, 10 and 10 Mbit/s; 72 kB | 0% | 52% | 12% |

Behind a faster first leg, an early part gains nothing, and the rest probably meets the reserve that admission keeps behind a backlog. So the second column's rule was dropped.

## What remains

A frame of 36 kB needs 72 ms on such a link, and the two round trips count 100 ms. No relay can deliver that in 150 ms. The robot accepts it, because its own leg can, and an application of the gateway may read it. The sender gets a `LossHint`.

Frames that would fit with under about 25 ms to spare, as in the second and third rows, still lose their last datagrams. Presumably that is the same reserve. Exempting the rest of a started frame from it was not tried.

## Test

`RelayedBatchTest.FrameThatHasTimeForOnlyOneTransmissionUsesBothLegsAtOnce`, and the expected failure `OpenRelayIssueTest.FrameWithLittleSlackOnTwoSlowLegsArrivesWhole`.

## Cost

Of a frame that is too large, the operator's link now carries a larger part in vain.
