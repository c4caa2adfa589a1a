# Channels of one priority share the capacity

## Problem

Admission follows the order of the calls. Of six synchronized cameras on full links, the last got 1% of its frames, and only the first got keyframes.

## Options

- Evicting queued batches of a channel that has had more needs no prediction. But the first 40 ms of a burst are already on the link, a rate limit leaves no queue to evict from,
  and `send` would accept what it later refuses. Not built.
- Equal bytes per channel leave the keyframes to the first camera, because it repays them with ordinary frames long before the next one. Not built.
- **Chosen:** a batch leaves room for the batches that are predicted within 50 ms and have a greater claim, less what the links transmit until then.
  A channel's ordinary and large batches are predicted and ranked separately, each from its latest interval. The claim is the refused share of the last 8 s divided by the
  square of the channel's rate, which approaches max-min fairness without starving the largest camera. Nothing is recorded until a refusal.

Six cameras of 3.2 Mbit/s with a keyframe per second, on two links. Percent on time, and the range over the cameras, in means of 20 seeds:

| Links; phases | All, before | After | Frames, before | After | Keyframes, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 7 Mbit/s; together | 66.3 | 65.9 | 1 to 100 | 70 | 0 to 100 | 29 to 35 |
| 7 Mbit/s; 5 ms apart | 66.3 | 66.2 | 67 to 99 | 70 | 0 | 29 to 35 |
| 7 Mbit/s; random | 66.3 | 66.3 | From 3 in one run | 66 | 0 to 5 | 66 to 69 |
| Policers of 7 Mbit/s; together | 65.4 | 65.8 | 7 to 98 | 70 | 0 to 95 | 28 to 35 |
| 12 Mbit/s; together | 93.8 | 92.4 | 97 to 100 | 96 | 0 to 100 | 59 to 64 |
| 7 Mbit/s; unequal cameras, the lightest last | 66.6 | 66.2 | 0 to 100 | 45 for the heaviest, 87 to 97 | 0 | 0 for the heaviest, 32 to 87 |

On real processes behind two `tbf` shapers, each camera got 382 of 540 frames and 6 of 18 keyframes.

The total falls where small frames now yield to a keyframe that does not use all of their room.
A first version also left room for long messages, which cost control of the same priority 2 points. A lifetime over 300 ms now claims none from a shorter one.
