# Robots yielded to a TCP flow

## Found by

A model that tested timing.

## Symptom

Beside one Reno flow in a 100 ms buffer, 50 to 69% of the robots' traffic was on time, although that queue met their deadlines.

## Cause

A queue above 60 ms always caused a reduction. After a limit had ended for lack of effect, the robots' own return was the next onset.

## Fix

`CompetitionDetector` suspends the control of the delay once reductions have failed, until the queue vanishes or reaches the deadline.
Simulated, 20 seeds, percent on time:

| Case | Traffic | Before | After |
| --- | --- | --- | --- |
| 8 robots, from 5 s after the flow's start | All | 56.4 | 99.6 |
| The same with three flows | All | 75.4 | 98.8 |
| One robot, 16 s from the flow's start | All | 54.1 | 89.8 |
| The robots alone exceed the hop | All | 41.6 | 73.9 |
| The 10 s after the flow ends, in that overload | Control | 99.7 | 99.7 |
| The same if the capacity falls to 65% of the load at that moment | Control | 98.8 | 97.0 |
| No flow, and cross traffic takes 83% of a hop | Control | 99.9 | 99.4 |
| No flow, and even traffic is three times a hop of 3 Mbit/s | Control | 98.2 | 96.9 |

The difficulty is the false start. A sender that abandons its limit looks like a bulk flow to the others. What failed, on 6 to 16 seeds:

- A start after 1.5 s without an empty queue, and without a suspension, left 61 to 78% of control on time in plain overload.
- Requiring that the limit has halved left 96 to 98%. Requiring two losses behind a long queue left 99.9%, but only 78% beside the flow.
- Lowering the confidence for a long queue skipped the last, deep reduction, so limits ended too early.
- Never abandoning an old limit cost 2 points beside an upload in a 50 ms buffer.
- Waiting for an onset after a failed competition, instead of halving the rate, cost control another 0.5 to 1 point.

## Test

`BulkFlowTest` in `tests/regression/overload_test.cpp`.

## Cost

The last three rows. Beside a bulk flow, datagrams have the latency of its queue.
