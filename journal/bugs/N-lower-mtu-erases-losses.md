# A lower MTU made a bad path look flawless

## Found by

The search, at seed 3400132.

## Symptom

Beside a good path, 98.2% was on time on 20 seeds of that scenario. 0.3.0 had 99.5%.

## Cause

The [fix for outdated estimates](C3-estimates-outlive-faults.md) erased a path's loss history when its MTU fell. A path that also had 84 handovers per minute then
seemed to lose less than the good one, and took ever more traffic.

## Fix

A lower MTU still ends a rate limit, but the scheduler keeps the loss history: 99.5%. Keeping only the history of outages gave 98.3%.

## Test

`SearchSeedTest.LowerMtuDoesNotAttractTrafficToLossyPath`.

## Cost

Beside another path, one that had an MTU black hole is avoided until its later packets have disproved the losses, as in 0.3.0.
