# Policers drop datagrams until they are recognized

## Found by

The public target `policed-keyframes`, and the search at seeds 7800132, 3100143 and 3500012.

## Symptom

The target had 99.589% on time, for a limit of 99.6%. The seeds have 97.6 to 97.8%, or 88% of the whole frames that fit.

## Cause

One truncated keyframe measures a policer, but only the latest run of losses counted. If the empty bucket dropped another packet soon afterwards, as it did
for about one robot in fifteen, the robot lost a second keyframe. The seeds have other causes, and stay open:

- In 7800132 and 3500012, nearly all losses are in the first round trip after a bucket empties, when no sender can know of it. In 3500012 that happens twice, because a path that rejoins has forgotten its bucket.
- In 3100143, frames have 40 packets, and no cause was found.

## Fix

Any run among the latest 40 entries counts. Simulated, 20 seeds, percent on time:

| Change | `policed-keyframes` | 3500012 | 3100143 |
| --- | --- | --- | --- |
| Before, with [the fix of the link rate](N-jitter-collapses-link-rate.md) | 99.637 | 97.79 | 53.67 |
| **Any recent run** | 99.643 | 97.79 | 53.64 |
| And half the early growth of the rate | 99.650 | | |
| **Instead a quarter of it, until a batch is refused** | 99.651 | | |
| A new measurement keeps the part of the known depth that was unused | | | 53.64 |

The gain is small, and the target's own seed is only just met. Small changes elsewhere move that seed between 99.59 and 99.62%. A run has 4 refusals instead of 2.

From 1 to 4 s after a policer's end, 94.7% are still on time (10 seeds). Trains every 1 or 0.5 s, but only below half a packet of tokens so that they waste none, gave 86.6 and 85.7%.

## Test

`PolicerModelTest.LaterLossDoesNotHideTruncatedKeyframe` and `ImpreciseRateGrowsSlowlyUntilBatchIsRefused`.
