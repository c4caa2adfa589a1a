# A burst of loss seemed to pause commands in a planned move (traced; a limit of the policer model)

## Found by

An expected failure of the simulator's tests.

## Symptom

The operator's leg lost everything for 20 ms in every 110, during a drain. Commands paused for 150 to 300 ms.

## Cause

The move is not the cause. The figures are the longest gaps of 24 robots in milliseconds, for seeds 1 to 12:

| Variant | Gaps |
| --- | --- |
| The test | 156, 40, 90, 40, 261, 251, 303, 40, 201, 207, 40, 237 |
| Without the drain | 156, 269, 90, 53, 261, 251, 303, 344, 201, 207, 178, 237 |
| With `--disable policer-model` | 40 in each |

All 15 gaps over 100 ms in ten of those seeds were at robots that did not move. `PolicerModel` had taken the losses for a token bucket, and the operator refused commands.

One burst of 20 ms, at 16 times around the moves of 60 robots, gave 40 ms in 15 runs and 98 ms in one. Bursts of 50 ms gave 80 to 118 ms.

## Why it stays

A policer at 82% of a steady flow drops one packet in 5.5, at equal intervals and without delay, which is what these outages do. So no rule on the flow's own losses can tell them apart.
Only a change of the rate can, which the limit and its later trains of padding are. No change of the model was built.

## Test

`PlannedMoveTest.BurstLossOnOperatorLegCausesShortGap`, and the expected failure `OpenRelayIssueTest.PeriodicBurstLossOnOperatorLegCausesShortGaps`.
