# W4: a planned move loses or reorders accepted data

## Found by

Models that tested the transport, deployment and recorded histories.

## Symptom

With long round trips, long messages or a small MTU, a drain cuts messages and frames, or reorders a channel.

## Cause

The steps of a move end on timers and on estimates of the queue.

## Fix

The bug is open. [An attempt](../patches/planned-move-barrier.patch), which applies to ffb4323, lets each direction wait
for the report of its last datagram, refuses what cannot wait, and passes the MTU on. The five cases that showed the bug
passed once with it. It is not merged, because:
- The checker counts a `would_block` during a move as a loss (operator search seed 1236), and
  `BlamesPlannedMoveUnlessFlowAlsoMissesOutsideIt` fails.
- Its wider search finds the old faults in only 1 of 400 seeds, and 7 of 1,600 seeds failed with it for unknown reasons.
- Its MTU test also passes without it, and its changes to the checker and to four tests have had no second reader.
- The takeover does not yet use its functions that delay a move until the operator is present.

## Test

Expected failures in `tests/known_issues/test_move_issues.py`.

## Cost

With the attempt, a move refuses sends from a calculated round trip of about 65 ms, and a drain can take 1 s longer.
