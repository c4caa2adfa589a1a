# Short shared buffers dropped transmitted datagrams

## Found by

A model that tested timing.

## Symptom

Of the datagrams that 20 robots transmitted into a full 20 ms buffer, 53% arrived. Through two overloaded hops, 78 to 92% did.

## Cause

Single subflows took the buffer's losses for the radio's, tolerated them, and kept the buffer full for all others. A subflow that began
after the buffer had filled saw no queue. A buffer for two frames overflows before a queue stands in it, and in too few runs to count as ongoing loss.
A subflow that had mistaken the losses for a policer ignored every queue.

## Fix

`OverflowDetector` recognizes a full buffer by the delay next to losses. `LossTrend` repeats its experiment, with deeper reductions, where a hidden queue is likely.
Simulated, 20 seeds, percent on time:

| Case | Of those transmitted, before | After | Of those offered, before | After |
| --- | --- | --- | --- | --- |
| 20 robots start on the buffer | 53.8 | 99.6 | 41.0 | 43.6 |
| 60 robots do, from 3.5 to 11.5 s later | 53.3 | 96.5 | 40.2 | 44.0 |
| Two hops of 6 Mbit/s | 77.8 | 97.5 | 54.3 | 51.0 |
| 15% radio loss from the start | 84.9 | 84.9 | 83.6 | 83.3 |

What failed, on 6 to 10 seeds:

- Five experiments on every path gave 93% in the first row, but radio loss then cost 17 more points over 18 s. Three on every path without a lossless
  start cost the last row 18 points. Small packets tell the two apart, unless a buffer counts packets instead of bytes.
- A lower threshold for the queue after an overflow did as well as the detector, but jitter could have renewed it without a bound.
- Counting two losses as an overflow without a limit made robots yield 5% to a TCP flow in a 20 ms buffer.
- Trusting the detector at any loss ratio took heavy loss on a modem for an overflow by chance. From 2 s after its end, 89% were on time. The search found that.
- Controlling the mean delay instead of the standing one gained nothing.

### Spaced packets

Two hops still dropped over 2%, because whole frames collide at any mean rate. Percent on time of those transmitted, and of those offered, on 12 to 60 seeds:

| Change | Two hops | 20 robots start on the buffer |
| --- | --- | --- |
| Before | 97.8, 51.4 | 98.7, 43.9 |
| A target of 6 ms instead of 8 | 98.4, 50.5 | 98.9, 43.7 |
| Any loss at a queue lowers the target | 97.8, 51.5 | 98.8, 43.8 |
| After an overflow, the detector counts up to 30% loss | 97.9, 51.4 | 99.0, 43.8 |
| `PacketSpacer` | 98.7, 51.8 | 98.8, 43.7 |
| **The last two** | 98.9, 51.5 | 99.3, 43.4 |

The lower target only refuses more. The worst of 60 starts still has 97.4%, and 60 robots have 94% from 2 to 5.5 s after theirs, as before.
`RobotsThatStartOnFullBuffer...` now applies its limits to each of 20 seeds.

## Test

`ShortBufferTest` in `tests/regression/overload_test.cpp`, and `LossTrendTest.LossOfOnlyLargePacketsSinceStartNeedsThreeExperiments`.

## Cost

Hops that buffer only two frames carry 6% less. Jain's index in the first row fell from 0.88 to 0.79, which one path through that buffer had before.
It also caused [a slow return after heavy radio loss](N-radio-loss-taken-for-hidden-queue.md).
