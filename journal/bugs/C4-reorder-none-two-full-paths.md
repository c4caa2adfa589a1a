# Without a reorder buffer, half of a load that needed two paths was lost

## Found by

The model that made the [previous fix](C4-reorder-none-spurious-timeouts.md), as a regression since 0.3.0.

## Symptom

With `--reorder none`, 48% of `aggregation.toml` was on time. Release 0.3.0 had 82%.

## Cause

The slower path took packets only once the faster one had used up its queue budget. By then it was the earlier of the two, and its packets overtook that whole queue.

## Fix

When the traffic fills the best path, each packet takes the path of the earliest arrival. A packet that changes paths waits until it would arrive half a link time
after its predecessor. Simulated with delays of 15 and 35 ms, 20 seeds, percent on time:

| Load; links in Mbit/s | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| `aggregation.toml` | 82.2 | 47.9 | 92.7 |
| Three priorities; 1.4 and 1.4 | 86.8 | 74.2 | 98.7 |
| The same with 10 ms of jitter | 79.1 | 65.1 | 84.0 |
| Frames; 1.2 and 10 | 82.3 | 46.6 | 94.4 |
| 11 Mbit/s of frames; 8 and 8 | 75.9 | 41.4 | 81.4 |
| Frames; 1.4 and 1.4, with 55 ms instead of 35 | 63.9 | 74.9 | 68.5 |
| An overload; 1 and 0.7 | 55.8 | 40.7 | 55.1 |

The wait alone, with a margin for all jitter and without the choice by arrival, gave 68% in the first row (6 seeds): each wait left the other link idle.

## Still open

Two links carry more than one only if their packets alternate at the receiver, less than a link time apart. Jitter above half a link time therefore
forces a choice between losses and the rate of one link. Below that, the remaining losses are errors of the prediction, which are still a known issue.

## Test

`LifetimeMixTest.TwoFullPathsKeepOrderWithoutReorderBuffer`.

## Cost

Against 0.3.0, the first row's median latency is 55 ms instead of 47.

## An attempt to delete it

[Without the interleaving](../patches/no-interleaving.patch), the sender is about 55 lines smaller, and the test's scenario has 76% on time instead of 99%.
On 60 random loads that need two paths, removing all compensation for `--reorder none` raised the misses from 16 to 31%, and those of control from 7 to 44%. It stays.
