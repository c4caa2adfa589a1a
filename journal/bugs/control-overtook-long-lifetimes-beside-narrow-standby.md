# Control overtook long lifetimes beside a narrow standby

## Found by

A model that tested the [repair for frequent control](N-standby-and-idle-period-regressions.md), on library endpoints.

## Symptom

A lossless primary has 200 ms of delay, and a standby 20 ms and 1 Mbit/s. Control, a small `high` flow and 2 Mbit/s of bulk share them; the last two have a lifetime of 500 ms.
Beside control with a lifetime of 160 ms, 0.5% of the small flow arrived, and beside 10 or 8 datagrams of control per second, 50 or 38%. The rest was accepted and `unknown`.
The simulator gives the same figures. 0.3.0 has 0 to 11%.

## Cause

Long lifetimes stay on the slow primary if the standby is too narrow for them and control is infrequent. Only lifetimes up to 150 ms counted as control,
although those up to 300 ms overtake too. The meter for 10 batches per second varies from 9.5 to 10.5, around the threshold.

## Attempt, undone

`high` offers with a lifetime up to 300 ms count too, if only a standby meets it. Simulated with 20 seeds, the small flow rose from 0.3 to 99.9% beside a lifetime of 160 ms,
and from 41 to 100% beside one of 200 ms. The bulk has 42%, and its excess gets would-block.

In the 500 cases below, the small flow gained over 3 points in 12 and the bulk in 10, and control was unchanged. But a model that tested the change on real processes
found that the bulk then displaces that control on the standby: from 100 to 18% at 256 kbit/s, and to about 50% at 1 Mbit/s. That is worse than the bug.

## Open

Control of up to 10 batches per second still overtakes, and so does control with a lifetime of 151 to 300 ms.
`OpenSenderIssueTest.InfrequentControlOvertakesNoLongLifetimeBesideNarrowStandby` and `ControlWithMediumLifetimeOvertakesNoLongLifetimeBesideNarrowStandby` are expected to fail. These attempts repair some or all of the cases above, and were dropped.
The table counts the flows that gain, and lose, over 3 points in 500 random cases with a slow primary and a narrow standby.
The first three builds also had one [attempt to pause the probes](probes-displaced-relayed-datagrams.md) each.

| Attempt | Small flow | Bulk | Control |
| --- | --- | --- | --- |
| Count every lifetime up to 300 ms. Bulk with such a lifetime then counts as control | 55, 3 | 29, 40 (one from 100 to 0%) | 8, 15 |
| Count the shortest lifetime up to 300 ms, and follow once control would overtake 25% | 66, 4 | 47, 50 | 8, 28 |
| The same for `high` control only | 46, 2 | 29, 35 | 2, 12 (one from 100 to 4%) |
| The undone attempt, with a threshold of 9 batches per second | 21, 0 | 17, 9 | 1, 4 (`normal`, one from 100 to 23%) |

The choice is made for all long lifetimes at once. A fix would have to move small flows to the standby and leave the bulk on the primary.
