# Why planned moves still lost datagrams

## The problem

`search --operators` and `search --observers` must be clean for 10,000 new seeds. All remaining failures were `planned_move_loss` in rolling restarts: a datagram that was late, or refused, near a move.

## Method

Rolling restarts are every fourth seed of `--operators`. Of 12,000 such scenarios, from seeds 8,200,000 and 8,300,000, 16 failed. A failing seed proves little about a fix, because any change shifts
the random draws. So each failing scenario was saved, and run again with 16 to 20 seeds of the simulator: the *corpus*. A cause counts only if the packets' trace shows it, and its fix changes that rate.

The guess of [end-to-end-streams.md](end-to-end-streams.md), that a new connection knows less than the old one, was mostly wrong. The first three causes below lose datagrams without any move.
The checker blames a move if a flow has no other miss nearby, so rare misses show up there.

## Causes and fixes

| Cause | Fix | Gain | Test |
| --- | --- | --- | --- |
| A message is paced at the link's rate, so its packets alternately queue and do not. Each short pause started a new train, and the first pairs of a train, which jitter compresses, were measured again and again. The rate rose, and the message built a queue that the sender did not know | A pause under half of the jitter's range continues the train | Corpus: 66 of 440 runs failed before, 9 after | `PathModelTest.ShortPausesBetweenTrainsDoNotRaiseRate` |
| A small datagram with a long lifetime waited behind another channel's message, by deadline. Its successor with a short lifetime then had to wait too | At the head of its channel, a batch of up to 400 bytes is sorted as if it had the default lifetime | The short ones: 19% missed before, 0 after | `LifetimeMixTest.LongLifetimeDoesNotKeepItsChannelBehindMessageOfAnother` |
| A message's queue left time for one packet of a frame, not for the frame | The budget subtracts the largest recent batch with a short lifetime | The frames: 11% missed before, 0 after | `LifetimeMixTest.QueueOfMessageLeavesTimeForWholeFrame` |
| Before a move, `DepartureGate` refused small datagrams to shorten a queue that consisted of a message, or of a rise of the path's delay | It refuses them only if such batches are the queue | The known issue "A planned move can refuse a datagram that could have waited" passes its 20 seeds | `DepartureGateTest.RiseOfPathDelayRefusesNoSmallBatch` |
| `HoldQueue` refused a small datagram to save a frame, by a margin far below the error of its rate | It admits a small one | 2 of 6 failures in 9,000 rolling restarts | `HoldQueueTest.SmallBatchMayPassOneThatHasNoSlack` |
| The overflow of a link's buffer passed for a policer while the link was not yet measured | A policer delays nothing, so a long queue excludes one | Seed 16 of `--observers` | `SearchSeedTest.ObserversAndSwitchesKeepGuarantees` |
| As a standby, the new connection took the old one's queue for overload, and kept that limit. An inherited policer started with an empty bucket | The old gateway's summary also states that there is no limit, and the bucket's tokens | One scenario of the corpus each | `DelayTargetTest.Inherited…` |

Seeds 16, 7,000,016, 7,003,632 and 7,008,752 of `--observers` pass, and so do 3,000,852, 3,001,976, 5,800,104, 74,001,732 and 74,002,176 of `--operators`.
The fleet's targets and the population's check are met as before. Of the new unit tests, only the two `LifetimeMixTest` scenarios were also run without their fixes. The others' evidence is the corpus.

Earlier, seed 1,001,632 failed because the new gateway's first datagram took 20 ms longer than planned, and forced the switch 1 ms early. The release margin is 10 ms instead of 15 since.

## What failed

- **Other rules for a short pause.** Reducing the train's position in proportion to the pause left 18 of 440, and the rate was unstable in the unit test. A quarter of the jitter's range left 11.
- **Applying the margin for the backlog's error at every slack**, not only at small ones: 21 failures in a corpus before, 23 and 25 in two variants after.
- **One route for all commands** instead of one per substream, which is 26 lines shorter ([patch](patches/one-route-for-all-commands.patch)). The scenario of seed 4,000,140 lost a command in 4 to 8 of 60 seeds, against 0 of 100.

## What remains

**The goal is missed.** Of 10,000 new seeds, 1 fails with `--observers` (from 8,500,000; 3 did in an earlier series) and 3 with `--operators` (from 8,600,000). That is 4 of 3,750 rolling restarts,
and the series before the fixes had 16 of 12,000, so the overall rate has not measurably fallen. None has a safety violation. All four, seeds 8,505,304, 8,602,104, 8,602,604 and 8,607,836, have long messages on
legs that leave little time, and fail again in 0 to 3 of 30 seeds of the simulator. Two were traced: a frame is late by under 2 ms, and the gateway refuses one behind a backlog of 11 ms.

| Kind | Cause | Attempt |
| --- | --- | --- |
| Seed 1,002,960 | The legs leave under 20 ms, and a frame waits behind the packets of a message that are already on the link | The frame's budget above does not end it. Forwarding without collecting: 95 lost in 10 seeds before, 75 after |
| A message on two paths | A rarely used path's rate is too high, so a later datagram on the other path overtakes the message's end by more than the receiver waits | The larger margin above, without a gain |

## The relay's known issues of release 0.4.0

| Issue | Today |
| --- | --- |
| An interrupted frame reaches the operator in part | Gone with [streams](end-to-end-streams.md): the receiver holds a batch until its end, and a dropped part takes the rest with it |
| Long messages make relayed datagrams late on distant legs | Open. It is the first kind above, with those attempts |
| A datagram can be lost shortly after a planned move | Open, as above |
| An outcome can come late | [Fixed](bugs/N-expired-batch-waits-behind-sparse-ones.md) |
| A lease can return slowly | [Fixed](bugs/A18-first-datagram-after-outage-waits.md) |
| Heavy uplink loss interrupts commands | Fixed with streams: at 15% loss, 8 of 10 seeds lost commands before, and none after |
