# Without a reorder buffer, spurious timeouts lost frames

## Found by

A model that tested the library. Its reproduction still failed after the [first fix](C4-on-time-datagrams-discarded.md).

## Symptom

With `--reorder none` on lossless paths of 20 and 60 ms RTT, 6 of 20 keyframes were incomplete.

## Cause

A spurious timeout moved a frame to the slower path, and the next frame overtook it. The tail of a keyframe also spilled there.

## Fix

With that policy, traffic leaves a path 5 ms after the path's own timeout, the hold outlasts that, and a started batch takes no path that would be overtaken.
Simulated, percent on time:

| Rule | Small frames, no fault | 500 ms after a path death |
| --- | --- | --- |
| Before, 20 seeds | 99.5 | 99.7 |
| No hold, and the whole grace period, 1 seed | 100 | 94.9 |
| A longer hold alone, 3 seeds | 99.5 | 99.7 |
| The delay of 5 ms within the usual longest hold, 3 seeds | 100 | 96.8 |
| **Both, 20 seeds** | 100 | 99.4 |

## Test

`LifetimeMixTest.SpuriousTimeoutMovesNoFrameWithoutReorderBuffer`.

## Cost

The last column. Traffic that needs two unequal paths needed [another fix](C4-reorder-none-two-full-paths.md).
