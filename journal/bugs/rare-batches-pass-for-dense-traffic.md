# Rare batches were sent into a dead path

## Found by
A model that worked on the misses after a path's death.

## Symptom
Of batches of 10 datagrams at 2 per second, 15 to 58% were lost in the 500 ms after a silent death.

## Cause
One batch raised the rate above 25 datagrams/s, so the sender chose probes. Those end 150 ms after an offer, so the next batch had no confirmation at all.

## A fix that is not applied
With [the patch](../patches/rare-batches.patch), a frame that follows a pause of 150 ms times its acknowledgement for the next one, as light traffic does. Percent missed in the first 500 ms, 20 seeds:

| Case | Before | After |
| --- | --- | --- |
| Steady links | 15.5 | 0 |
| Modem links | 16.8 | 2.6 |
| 30 ms of jitter and a standby | 58 | 12 |
| Steady links, after only 7 periods | 23 | 25 |

On steady links, the median latency also falls from 39 to 23 ms, and the overhead from 26 to 18%. The last row stays open, since a period needs 13 frames.

With it, `FaultyGatewayTest.LosesItsRobotsWithinFiveSecondsAndRegainsThemAfterRepair/3` fails: no robot returns within 25 s of the repair. The patch also changes
the first frame of dense traffic, so that may be a shift of the seed, but the cause was not established.

## Test
The expected failure is `OpenSenderIssueTest.RareBatchesSurvivePathDeath`. The patch adds `PathFailoverTest.RarePeriodicBatchesSurvivePathDeath`
