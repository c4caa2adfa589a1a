# Why planned moves still lost datagrams

**Result:** the common cause was the pacing of messages, [below](#the-structural-cause). The last series of 10,000 new seeds of `--operators` is clean, but about one failure per 10,000 seeds remains.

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
The fleet's targets and the population's check are met as before. Each of the named unit tests fails without its fix.

Earlier, seed 1,001,632 failed because the new gateway's first datagram took 20 ms longer than planned, and forced the switch 1 ms early. The release margin is 10 ms instead of 15 since.

## What failed

- **Other rules for a short pause.** Reducing the train's position in proportion to the pause left 18 of 440, and the rate was unstable in the unit test. A quarter of the jitter's range left 11.
- **Applying the margin for the backlog's error at every slack**, not only at small ones: 21 failures in a corpus before, 23 and 25 in two variants after.
- **One route for all commands** instead of one per substream, which is 26 lines shorter ([patch](patches/one-route-for-all-commands.patch)). The scenario of seed 4,000,140 lost a command in 4 to 8 of 60 seeds, against 0 of 100.

## The structural cause

After those fixes, 4 of 3,750 rolling restarts failed, against 16 of 12,000 before. So the rate had not measurably fallen.

A failure needs a rare miss near a move, and none in the search's control run. That is too rare to learn from, so the measure became *lossy* runs: those that lose an accepted datagram anywhere after the start.
Of 3,000 rolling restarts, 44 were lossy. All of them had messages, and none of the 917 without messages was. The *dense set* has the 504 of 20,000 restarts with messages, a link under 7 Mbit/s and little slack, each with 3 seeds of the simulator.

The traces showed that admission was right about the datagram that it accepted. It was wrong about the link's queue, which an earlier message had built:

- **A message left at exactly the estimated capacity.** That leaves no margin: 10% too much for a round trip of 140 ms is a queue of 14 ms. Under jitter the estimate was up to 3 times too high, and its supposed lower bound nearly as much.
- **The guard against that starved the first message.** It took the other flows' packets in flight for a backlog, so the message waited for a measurement that only it could cause. 300 ms before its deadline the guard ended, and the message left at 24 Mbit/s.

The feedback states the missing fact. A run of packets cannot enter the link before the first is sent, and has left it when the last arrives, less the least delay. So its bytes over that time are a rate that the link has carried, whatever the jitter (`RateProof`).
With under 40 ms to spare, all packets together now stay at that rate and at 0.9 of the estimate, plus what half of the spare time absorbs until feedback returns. Only the message's deadline raises it.

| Dense set, 1,512 runs | Lossy | Blamed on a move, before the control run | Refused messages | Moves that wait over 1.2 s |
| --- | --- | --- | --- | --- |
| All changes | 26 | 8 | 460 | 180 |
| Without the pacing | 240 | 75 | 477 | 136 |
| The inherited shortest lifetime lasts 1 s, not 2 | 31 | 11 | 460 | 177 |
| Trains of padding ignore the batch's own slack, and follow a refusal behind a message | 30 | 11 | 458 | 187 |
| Without the gate's change, which was reverted: today's code | 27 | 9 | 459 | 156 |

Only the pacing's row differs by more than chance, so the two trains' rules have no test of their own. The other changes have their own evidence:

| Change | Gain | Test |
| --- | --- | --- |
| A subscriber delivers the parts of a frame with under 10 ms left as they arrive, and a message between two parts made the rest a gap. The message now waits | The known issue of distant legs passes | `StreamTest.LongLifetimeWaits…` |
| `ShortestLifetime` took the next batch's time once per second, however long | Seen in 3 traces | `ShortestLifetimeTest` |
| Up to four small batches of a channel pass another's message, not only the first | 95% of the short ones were on time, and now all | `LifetimeMixTest.SecondLongLifetime…` |
| The jitter between small packets lowered an imprecise rate, from 15 Mbit/s to 0.2. They no longer disprove the proven one | 1,518 restarts with heavy jitter: 20 with a miss before, 11 to 15 after, with a wider guard than the final one. None in the dense set | `PathModelTest.JitterBetweenSmallPackets…` |

A drain beside a primary of 500 kbit/s lost datagrams in 5 of 120 seeds, and now in none. Which change did that is not known.

**The cost** is the latency of messages beside little slack. In four scenarios, their median rose from 253 to 264 ms, from 103 to 133, from 155 to 198, and from 53 to 123.

### What failed, and wrong guesses

- **Pacing at 0.6 of the estimate, or by the old lower bound.** Lossy runs fell by 4.7 times, but the search's failures doubled, from 7 to 14 of 2,500. The control run had excused the lossy scenarios, and a paced message builds no queue, so nothing corrected the estimate.
- **The first proof was unsound.** The least delay of a connection's first samples is too high, so an early burst proved twice the link's rate for ever: 95% was on time, against 99.2% without pacing. A fall of the least delay now lowers the proof, and 99.99% is.
- **Subtracting the short lifetimes' rate** from the message's. Its meter is cold after a move. The pacer now counts every packet.
- **Bursts or pairs that measure the link, a target time of half the lifetime, and the inherited jitter for the new connection's meter** changed nothing beyond chance.
- **`DepartureGate` counting a batch as slow after 30 ms** only delayed moves.
- **The guard for small packets on a link with a precise mean** lowered one seed of an overloaded shared hop from 92 to 83%.

## What remains

| Series of 10,000 new seeds | Code | Failures |
| --- | --- | --- |
| `--operators` from 9,100,000 | Before the pacing | 2, both losses in a move |
| `--operators` from 31,000,000 | With the gate's change | 2, neither in a move, and both fail without the pacing too |
| `--observers` from 32,000,000 | The same | 1, a loss in a move, not traced |
| `--operators` from 33,000,000 | 5214b4dc | **0** |

A clean series is partly luck. Nearly this code failed in 3 and 4 of 10,000 rolling restarts, which are 40,000 seeds. No run had a safety violation.

| Kind | Cause |
| --- | --- |
| A frame needs nearly all of its slack | One packet of a message, 3 ms at 4 Mbit/s, makes it late. Smaller fragments are not tried |
| A message on a much slower second path | Presumably a later datagram on the fast path ends the receiver's wait |
| A move is forced after 3 s | Relayed messages keep the old queue long, and the new gateway inherits nothing |
| Seed 31,009,946 | Late packets of a crashed robot count as its answers, so its successor waits. It is a known issue |
| Seed 31,008,735 | A signed list revokes the robot's gateway, which resets it inside a keyframe |

## What the later losses shared

The losses that were found in release 0.5.0 were not the sender's. In each, a party acted on state that was missing or inferred, although another could have stated it.

| State | Fix |
| --- | --- |
| Whether the old gateway has failed, from one silence | [A probe](bugs/r5-K18-slow-path-ends-old-downlink.md) |
| Whether the observers can follow | [Each gateway counts them](bugs/r5-E5-move-outruns-observer.md) |
| Whether a gateway still has a parked request | [It answers each refresh](bugs/r5-E5-parked-requests-expire.md) |
| Whether an idle link reorders | [It inherits that](bugs/r5-E5-idle-link-loses-reordered-datagrams.md) |
| Which channels a stopped reader holds | [An exact set](bugs/r5-K20-stopped-reader-holds-others.md) |

Two had no relation to moves: [periodic loss](bugs/r5-K21-periodic-loss-passes-for-policer.md), and [large frames on slow legs](bugs/r5-K23-collection-makes-frames-late.md).
Of 1,500 new seeds of `--observers`, 61,001,072 still lost a datagram in a move, beside messages of 230 kB and 25 ms of jitter. Its scenario did so in 0 of 20 other seeds, and in 1 with release 0.5.0.

## The relay's known issues of release 0.4.0

| Issue | Today |
| --- | --- |
| An interrupted frame reaches the operator in part | Gone with [streams](end-to-end-streams.md): the receiver holds a batch until its end, and a dropped part takes the rest with it |
| Long messages make relayed datagrams late on distant legs | Fixed by the pacing and the subscriber's wait, except for a frame that needs all of its slack |
| A datagram can be lost shortly after a planned move | Rarer, and open, as above |
| An outcome can come late | [Fixed](bugs/N-expired-batch-waits-behind-sparse-ones.md) |
| A lease can return slowly | [Fixed](bugs/A18-first-datagram-after-outage-waits.md) |
| Heavy uplink loss interrupts commands | Fixed with streams: at 15% loss, 8 of 10 seeds lost commands before, and none after |
