# Frames reached the operator in part on a full link

## Found by
A model that fixed [split batches](W5-batches-split-by-relay.md) left cause 1 open. A model that measured it found cause 2.

## Symptom
On a lossless operator link with room for three quarters of the video, 17 to 26% of the frames arrived without their ends.

## Cause
1. A frame that another datagram interrupted on the robot's leg was forwarded in parts, and the link could refuse the rest.
2. The stream has one subchannel. So a `high` datagram dropped the frame ahead of it, even a started one, after a third of its lifetime.

## Fix
1. The rest of a frame waits for the link. For 500 ms after a drop, an interrupted frame leaves a placeholder and is forwarded whole.
2. A batch of the stream preempts only batches with later deadlines.

Whole and partial frames in 4 simulations of 14 s, with 1.9 Mbit/s of video and 47 `high` datagrams/s:

| Robot's and operator's Mbit/s | Before | Never held | Held after a backlog of 25 ms | Held after any drop | Chosen |
| --- | --- | --- | --- | --- | --- |
| 2.8, 1 | 225, 149 | 276, 94 | 293, 0 | 292, 0 | 291, 2 |
| 2.8, 1.5 | 425, 288 | 445, 258 | 467, 0 | 467, 0 | 465, 26 |
| 2.8, 2.4 | 882, 206 | 878, 214 | 790, 0 | 795, 11 | 842, 84 |
| 2.8, 3 with dips to 1, large frames | 499, 54 | 493, 57 | 325, 15 | 330, 21 | 415, 28 |

With 5 and 1.5 Mbit/s, where no frame is interrupted, fix 2 alone went from 675, 234 to 879, 0.

A held frame cannot use both legs at once, so it may be refused on a free link, which prolonged the holding (last row). Also requiring
an offered rate above the published one did not help (330, 21). So the drop of a held frame counts only if the leg has a queue.

Still open: the frame that causes the first drop can arrive in part. Always holding would lose frames that need both legs at once,
and would change sequence numbers on a free link.

Five more variants were simulated later, with seeds 1 to 4. None was kept: only one removes many partial frames, 104, and it loses 78 whole ones.

| Robot's and operator's Mbit/s | 2.8, 1.5 | 2.8, 2 | 2.8, 2.4 | 2.8, 3 |
| --- | --- | --- | --- | --- |
| Unchanged | 464, 26 | 653, 52 | 841, 85 | 1,076, 18 |
| Only `high` displaces a waiting rest | 464, 26 | 653, 52 | 834, 84 | 1,074, 18 |
| Holding lasts 2 s after the drop of a rest | 466, 9 | 650, 17 | 807, 38 | 1,033, 13 |
| A refusal from the leg's queue also starts the holding | 464, 26 | 655, 51 | 833, 75 | 1,075, 18 |
| A held frame is sent as `high` | 462, 29 | 659, 51 | 826, 83 | 1,061, 27 |
| The last two together | 462, 29 | 660, 55 | 824, 72 | 1,061, 27 |

The first variant targets the case of the unit test, and removes one partial frame in these simulations.

### Why some frames must arrive in part

When the interrupting datagram arrives, the gateway knows neither the size of the frame's rest nor the link's coming capacity. Take two runs that are equal until then:
in one the rest fits only if the head leaves at once, and in the other it does not fit. The gateway must do the same in both.

| It | Then |
| --- | --- |
| Forwards the head for delivery | The second run has a partial frame |
| Holds or drops the head | The first run loses a frame that fits |
| Forwards it, and the operator holds it until the rest arrives | The interrupting datagram, which has a higher priority, waits for the video or takes the head's number, also on a free link |

The last choice delivers no additional frame: it turns a head and a gap into a longer gap. An application must handle a head and a gap anyway, because one lost packet causes them.

## Test
`RelayedBatchTest.FullOperatorLinkCarriesWholeFramesBesideHighPriority`, `RelayTest.HoldsInterruptedBatchOnlyWhileLinkIsCongested`,
`RelayTest.ForwardsAllOrNothingOfInterruptedBatchWhenLinkFills`.
Expected to fail: `RelayTest.KeepsInterruptedBatchWholeWhenItIsFirstToFindLinkFull`

## Cost
On a full link, the mean latency of `high` datagrams rises by up to 4 ms, and one that passes a held frame takes its first number.
Fewer frames are whole where both legs are nearly full (last two rows).
