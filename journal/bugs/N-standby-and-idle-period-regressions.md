# Three fixes of the sender cost traffic on narrow links

## Found by

A model that compared the sender with an earlier build, on real daemons.

## Symptom

1. Beside a distant primary and a narrow standby, bulk traffic fell from 97 to 22%, or to 1%.
2. On a slow link that a lifetime of 151 to 300 ms saturated, `high` control fell from 100 to as little as 0%.
3. Relayed commands on a 0.5 Mbit/s primary fell from 100 to about 95%, beside a standby.

## Cause

1. Long lifetimes [followed control to a standby](C8-long-lifetime-stays-on-slow-primary.md) whatever its capacity. The late rest of a batch also replaced the primary with it.
2. Those lifetimes [had no extra idle periods](N-rest-of-message-dropped.md), which drain the sender's own queue.
3. A relayed batch was admitted without the reserve before the standby was tried.

## Fix

1. They follow only while their offered rate is under 90% of the standby's capacity, and each batch fits it. The rest of a batch enables a standby only if that adds a path.
2. The idle periods apply above 150 ms again.
3. The standby is tried first.

Simulated, these cases are within a point of the earlier build. With only the capacity check, 3 of 8 seeds of the first case still had 21 to 57%.

## Test

`FaultlessPathTest.LongLifetimeStaysOnDistantPrimaryIfStandbyIsTooNarrow`, `ControlIsOnTimeOnLinkThatMediumLifetimeSaturates` and `RelayedCommandsOverflowToStandby`.

## Cost

A flow that is too large for the standby stays on the slow primary, where frequent control overtakes it, as in 0.3.0.
`OpenSenderIssueTest.LongLifetimeIsOnTimeOnDistantPrimaryBesideNarrowStandby` is expected to fail.

## Frequent control

Another model showed that this cost was worse than the bug: beside 20 control datagrams per second, all that stayed on the primary was accepted and lost, a small `high` flow too.
From 10 batches per second, long lifetimes therefore follow to any standby, and the excess gets would-block. `LongLifetimeFollowsFrequentControlToNarrowStandby` had 0% before.

## Open

In about 1,400 random cases against fbda4e4f, 56 were better and 27 worse, of which at least 8 repeated. The flows that were refused or lost before now take their share:
frames beside aged messages fell from 100 to 79%, `normal` control on a narrow standby from 97 to 65%, and control on an overloaded hop from 82 to 76%.
All three are expected failures in `OpenSenderIssueTest`.

`NormalControlIsOnTimeOnNarrowStandbyThatLongLifetimesShare` shows the second. No datagram may pass a started batch of its priority, and that batch occupies the standby for 120 ms.
The control gets would-block meanwhile, and is not lost. Only a refusal of the batch would help, which is the state before: 100 and 0% instead of 66 and 98%.

`LongLifetimeStaysOnPrimaryThatControlRarelyOvertakes` shows another. With a primary within 15 ms of being overtaken, bulk follows to a standby that is too narrow: 45% instead of 93%.
Two attempts reduced that margin beside such a standby, and were dropped. In 500 random cases with a slow primary:

| Margin | That case | Cases in which bulk gains, and loses, over 3 points |
| --- | --- | --- |
| 0 | 93% | 1, 5 (one from 58 to 0%) |
| 8 ms plus twice the jitter | 45% | 0, 2 |
