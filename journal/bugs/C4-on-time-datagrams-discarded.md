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
A gateway leaves 65 ms for the second leg of a takeover, and the reorder tolerance may reach a lifetime. Simulated, 20 seeds, percent on time:

| Case | Before | After |
| --- | --- | --- |
| Control beside video with 55 ms left | 79.7 | 100 |
| Video beside control with 50 ms | 56.3 | 100 |
| Messages beside control with 55 ms | 44.2 | 100 |
| 3% reordered by 50 ms | 97.6 | 99.9 |
| To an operator at 40 ms RTT, over 3.6 s with a path death | 98.7 | 99.6 |

The reserve is a constant because the core does not know the operator's distance. A second leg above about 60 ms RTT still loses what waited behind a gap.
The first urgent datagram after a second without one can still discard its predecessors.

## Test

`tests/regression/lifetime_mix_test.cpp`, and `ReorderNoneTest` in `tests/transfer/back_pressure_test.cpp`.

## Cost

With 30 ms of jitter and 20 handovers per minute on both paths, an operator next to the gateway gets 99.74 instead of 100%.
