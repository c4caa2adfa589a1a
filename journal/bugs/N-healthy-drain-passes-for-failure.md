# A healthy drain gave sparse robots a `Reset` without `is_planned_move`

## Found by

A model that tested [an earlier fix](W1-crash-during-drain-passes-for-planned.md), which had caused it.

## Symptom

With one datagram per second and a second path of 400 ms RTT, 17 of 60 moves lacked the flag.

## Cause

One unanswered keepalive on a slow or lossy path counts as silence. The handover then aborted the old connection at once, and that silence cleared the flag.

## Fix

The robot closes such a connection instead, which requests the end of the downlink, and waits one silence timeout for the answer.
Simulated, 0 of 67 moves lack the flag instead of 15, and 0 of 69 instead of 9 with 10% loss on the second path.

## Test

`PlannedMoveTest.SparseRobotWithSlowSecondPathLosesNothing`

## Cost

The `Reset` of a gateway that has failed during its drain comes that timeout later. Traffic does not wait for it.

The test's scenario loses one datagram near a move, also without both fixes. It shows that as an expected failure.
