# Long lifetimes displace shorter ones on a full link (partly fixed)

## Found by

A model that compared the sender with an earlier build.

## Symptom

Six robots overload a hop of 1.5 Mbit/s with batches of ten datagrams and a lifetime of 300 ms. 64% of their control is on time, and as little as 41%.

## Cause

A batch overdraws the pacer's credit, here by about a second. When a drain ended at an empty queue, the controller reset the pacer, which cancelled that debt together with the drain.
All robots see the empty queue together, so all sent their next batch at once, at twice their limit.

## Fix

The end of a drain cancels only the drain. Simulated, percent of control, and of whole batches, on time:

| Case | Before | After |
| --- | --- | --- |
| That one, 20 seeds | 63.8, 4.5 | 80.0, 7.4 |
| With a lifetime of 1 s | 60.9, 10.2 | 80.8, 12.4 |
| 400 random overloaded hops with large batches | 91.3, 27.8 | 93.1, 28.1 |
| 250 random hops with mixed lifetimes | 93.3, 79.9 | 93.4, 79.8 |
| 250 random dips, the next 5 s | 99.9, 93.4 | 99.9, 93.5 |

## Open

One batch occupies that hop for 69 ms, and control has 58 ms of slack. Spreading a batch over its spare time under a rate limit was tried. With the fix, it gave 77.9% in the first case
and 73.2% in the second. In 250 cases of the third kind, control gained 1.1 points and the batches 1.4, and mixed lifetimes gained nothing. It was dropped.

Aged messages and frames of one priority can have the same time left, on a link that cannot carry one of each within it. One of them gets would-block, and the first offer wins.
A reserve for the shorter lifetime only moves the refusals. Percent of frames and of messages on time, on 20 seeds: 80 and 65 without it, 84 and 47 with 50 ms of their rate, and 100 and 0 with 100 ms.

## Test

`OverloadTest.EndOfDrainDoesNotAdmitLargeBatchesOfAllRobotsAtOnce` and `PacerTest.CancelledDeferralKeepsCostOfSentPackets`. `OpenSenderIssueTest.ControlIsOnTimeOnHopThatLongLifetimesOverload`
and `AgedMessagesDisplaceNoFramesOnNearlyFullLink` are still expected to fail.

Three expected failures of other open issues passed after this fix, which is no evidence that those are fixed. Search seeds 96000435 and 52001796 are plain tests now, and seed 910904 shows the second's issue.
No new seed was found for the first in 1,500. `LargeFramesOfLowPriorityLeaveRoomForNormalPriority` had 99.3% on its 4 seeds but 98.7% on 20 others, so it now has frames of 25 datagrams and 300 ms, which give 94.9% (94.4% before).

## Cost

None was measured. Of the nine random cases with the greatest losses, two lost over 1 point of control on 12 other seeds: 1.6 and 4.2.
