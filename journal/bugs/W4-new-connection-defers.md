# W4: a new connection defers datagrams until they are late

## Found by

A model that repaired planned moves, in simulations.

## Symptom

On a single path with 20 to 40 ms of jitter, 12 accepted datagrams were late in 639 moves, and none outside the moves.

## Cause

A sender defers datagrams until their last moment while the delay rises or feedback is overdue. A new connection judges both by a few
samples, which carry the initial jitter of 2 ms. It took jitter for a rise, and the jitter then made the deferred datagrams late.

Also, the robot admitted held batches by the standby's least round trip. With few samples of the peer's clock, the age bound was up to 35 ms longer.

## Fix

For 1 s after a path has inherited its estimates, only a rise of 60 ms defers datagrams. Admission uses the new connection's predicted age bound.

Of 2,800 moves with 8 to 40 ms of jitter, one then had a miss, 65 ms before the move. The same runs of that link without drains had one too.

## Test

`PlannedMoveTest.NewConnectionDoesNotDeferDatagramsForJitter`

## Cost

An overload that begins in the second after a move meets no deferral at first. With 20 to 40 ms of jitter, a move refuses 2 to 7% more datagrams.
