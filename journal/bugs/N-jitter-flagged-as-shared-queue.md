# Heavy jitter was flagged as a shared bottleneck

## Found by

A model that changed the sender, when `SharedBottleneckTest.SeparateQueuesAndJitterAreRarelyFlagged` failed.

## Symptom

With 30 ms of jitter and no shared hop, 2.4% of the samples had the flag (0.3.0: 0.08%). That test passed on only 15 of 30 seeds.

## Cause

The [fix for a flag that cleared under bulk flows](W19-wrong-counters-and-flags.md) kept it for 60 s while the mean queue exceeded 5 ms.
Such jitter alone exceeds that, so one correlation by chance lasted a minute.

## Fix

The flag outlasts the correlation only above 15 ms.

## Test

`QueueCorrelatorTest.SharingEndsIfJitterExplainsRemainingDelay`.

## Cost

A shorter standing queue is flagged only while it changes, as in 0.3.0.
