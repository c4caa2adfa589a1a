# A robot yielded its video to TCP flows in a short buffer

## Found by

A model that tested the clients and the timing.

## Symptom

Beside two or three Reno flows in a buffer of 10 to 15 ms, 3 to 45% of the video was on time on real daemons. 0.3.0 had over 80%.

## Cause

The [overflow detector](C5-short-shared-buffers.md) took those flows' losses for the robot's own overload. They took whatever it released, so it reduced again and again.
A false policer also erased the knowledge that the path had started without losses.

## Fix

Its evidence only continues an overflow that a standing or hidden queue has shown in the last 13.5 s, or a limit on a path that may have started on a full buffer.
A policer no longer erases that knowledge. Simulated, 20 seeds, percent of video on time:

| Hop and flows | 0.3.0 | Before | Only under a limit or after an overflow | Only after an overflow | Also after a lossy start | **And the start is remembered** |
| --- | --- | --- | --- | --- | --- | --- |
| 4 Mbit/s, 15 ms, two | 94.6 | 54.3 | 54.3 | 91.9 | 69.2 | 91.9 |
| 5 Mbit/s, 10 ms, one | 95.3 | 71.1 | 71.1 | 95.5 | 83.8 | 95.5 |
| 5 Mbit/s, 10 ms, three | 88.6 | 19.9 | 46.3 | 80.7 | 57.7 | 87.3 |

Without the lossy start, 4 instead of 2 of 30 fleets that start on a full buffer delivered under 98% of what they transmitted.

Two overloaded hops deliver 97.4% of the transmitted datagrams (before: 97.5%), against a goal of 98%. Cycles four times as long as usual instead of three
gave 97.65%, and carried 1% less. A reduction at half the excess loss gave 97.56%. Neither was kept.

## Test

`ShortBufferTest.RobotKeepsItsShareBesideBulkFlows`.

## Cost

None was measured: 20 robots that start on a full buffer still deliver 98.9% of what they transmit.
