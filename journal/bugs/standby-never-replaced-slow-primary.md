# A long lifetime was refused on a slow primary beside an idle standby

## Found by

A model that compared builds of the sender on random scenarios.

## Symptom

Half of a flow with a lifetime of 1 s got would-block on a distant or throttled primary, although the standby could carry all of it.

## Cause

Admission used a standby only if that raised the number of usable paths. For a long lifetime, a standby replaces a path on which a packet takes over 150 ms, so the number stayed the same.

## Fix

Admission also uses a standby that replaces a path with a lower rate. In 250 simulated random cases with such a flow, it has 72.1% instead of 62.5%: 58 gain over 3 points, and one loses 10.
Asking only whether the batch fits the standby gave 70.9%, with 11 that lost.

A model that tested the change found two regressions. The standby's own overload renewed its use at each offer, so a flow could stay on a narrow standby beside an idle primary, with 5% on time.
And the guessed rate of an idle standby exceeded the primary's, so would-block became loss about every 16 s (330 datagrams in 40 s, instead of 14).
Now only the overload of another path renews the use, and only a measured standby replaces a path. With both repairs, one of that model's 308 random cases stays worse than before the change (49% instead of 64%).

## Test

`ThrottledPrimaryTest.LongLifetimeThatOverloadsSlowPrimaryTakesStandby`, `LongLifetimeDoesNotStayOnNarrowStandbyBesideIdlePrimary` and `NarrowerStandbyDoesNotReplaceFullSlowPrimary`.

## Cost

The standby carries the whole flow for 4 s after each batch that did not fit.
