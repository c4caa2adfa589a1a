# An operator's run with fewer gateways caused `acknowledged_but_missing`

## Found by

A model that tested the fixes of the operator's tools.

## Symptom

An operator ran with gateways B,A, then A, then B,A. Without the archived segments of `gateway-0`, `reconcile` reported 50 contradictions.
For a gateway, a copy of `log/` that preceded the state directory among the arguments caused 595.

## Cause

[The earlier fix](N-missing-series-causes-contradiction.md) needed a segment of the second run in `gateway-1`, which that run never opened.
Of two equal copies of a segment, the first was read, so the `next-segment-WORKER` files beside the second were ignored.

## Fix

A hole in the series of any link of an operator counts for all its links, as that of a gateway's worker does. Of equal copies, the one in a state directory is read.

## Test

`CoverageTest.LeavesConnectionUnverifiedIfOperatorHasRunWithFewerGateways` and `CopyOfLogDoesNotHideSeriesEndsOfStateDirectory`

## Cost

A connection that an operator's disk has lost entirely is `unverified` unless all its links' segments of that time are given.
A copy of only some `gateway-N` directories cannot show that another existed.
