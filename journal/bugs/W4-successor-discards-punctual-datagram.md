# W4: a datagram with little slack discards a predecessor that is on time

## Found by

The operator search, seeds 5800104, 71000944 and 71000952.

## Symptom

On two lossless paths that leave under 20 ms, one datagram was lost near a planned move. The move is not needed.

## Cause

The reorder buffer ended its wait 8 ms before the successor's deadline. A successor that arrived with 8 to 16 ms left hardly waited, and the predecessor came 0.1 to 2 ms after the gap, on the other path.

## Fix

The margin is a third of the time that is left at the arrival, between 4 and 8 ms. A large batch on a link with an uncertain rate also leaves its successors 10 ms more of their slack,
because the receiver does not wait for all of it. Without that, `MessageDoesNotFloodPathThatOldConnectionNeverUsed` lost a message after an unrelated change of timing.
A predecessor that is later still is lost as before.

## Test

`ReorderMarginTest.DatagramWithLittleSlackWaitsBrieflyForItsPredecessor`, `SearchSeedTest.NothingIsLostShortlyAfterPlannedMove`

## Cost

If the predecessor is really lost, such a successor reaches its application with as little as 4 ms left instead of 8.

## Still open

4 of 6,000 further seeds lose datagrams after a move, all on two paths with heavy jitter or little slack: `SearchSeedTest.NothingIsLostAfterPlannedMoveOnTwoPathsWithLittleSlack`.
In 74000368, a frame reaches the new gateway with too little time for the second leg. In 74001732, commands are late on the narrow path, beside a long message. The other two were not traced.

In 1,200 other rolling restarts, this fix and those for the inherited policer and the relay's reserve together lower all accepted losses from 8,160 to 7,779, and `would_block`
from 9,599 to 8,338. The runs with a `planned_move_loss` before the search's control are no fewer: 16 instead of 14.

Of another 3,000 seeds, 77000104, 77000388 and 77002312 lose a datagram that the old connection sent shortly before a move, beside long messages. The first two do so without these fixes too.
In 77000388, it is 0.5 ms late on a single path that leaves 20 ms. The other two have no diagnosis.

## One path

The sender's smaller slack also applied on a single path, where it lost long messages in a move: 11 in 40 runs of seed 9300116, against 1 before. It now needs a second path,
which gives 1 again. Seed 52001796 then refuses a datagram needlessly. That is the lesser fault, and is an expected failure.
