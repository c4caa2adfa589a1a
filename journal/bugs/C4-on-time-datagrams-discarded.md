# Datagrams that arrived on time were discarded

## Found by

Two models that tested timing and the library.

## Symptom

With no fault, video that was 95 ms old cost 22% of the control datagrams. After a path death, a gateway held datagrams until they could not reach the operator.
Reordering by over 40 ms was loss, and `--reorder none` still split keyframes.

## Cause

The sender assumed that the receiver waits for every path within 50 ms of the fastest, but one urgent datagram ends that wait. The gateway's wait ignored the second leg,
and the tolerance for reordering had a fixed bound.

## Fix

`mark_overtaken_paths` marks the paths for which the receiver would not wait. They take only what the others cannot deliver; excluding them would have refused traffic that needs both links.
The reorder tolerance may reach a lifetime. Simulated, 20 seeds, percent on time:

| Case | Before | After |
| --- | --- | --- |
| Control beside video with 55 ms left | 79.7 | 100 |
| Video beside control with 50 ms | 56.3 | 100 |
| Messages beside control with 55 ms | 44.2 | 100 |
| 3% reordered by 50 ms | 97.6 | 99.9 |

A constant reserve of 65 ms for a driven robot's second leg raised the share that reached an operator at 40 ms RTT from 98.7 to 99.6%. It was removed, because it
cost a robot with handovers and a near receiver a whole point (99.0 to 98.0%).
Instead, the robot and the operator now announce the measured delay of the second leg in a Setting, and the gateway's wait ends that much earlier.
Datagrams missed per path death, 20 seeds, with an operator at 20, 40 and 70 ms RTT: 5.8, 9.7 and 15.6 before, and 2.3 each after, which were in flight.
The first urgent datagram after a second without one can still discard its predecessors.

## Test

`tests/regression/lifetime_mix_test.cpp`, and `ReorderNoneTest` in `tests/transfer/back_pressure_test.cpp`.

## Cost

While urgent datagrams flow, paths with unequal delays take no turns. The same holds during a takeover with a distant operator.
