# An archived series of segments caused `acknowledged_but_missing`

## Found by

A model that tested the operator's tools.

## Symptom

Without the archived segments, `reconcile` reported contradictions and exited 1: 40 for an operator that had once run with its gateways in another order,
and 622 for a gateway that had run with 1, 4 and 1 workers. Both had crashed.

## Cause

A connection counts as lost in a crash if the peer's previous and next connections are in one uninterrupted series of segments. But it can be in another series:
an operator's `gateway-N` depends on the order of its links, and a robot's worker on the number of workers. Only holes inside another worker's series were noticed.

## Fix

For an operator, no intact segment may lie between the two connections. For a gateway, `next-segment-WORKER` reveals a series whose end is not among the inputs.
The file's modification time bounds that hole, so a worker that was removed long ago hides no later loss.

## Test

`CoverageTest.LeavesConnectionUnverifiedIfOperatorHasReorderedItsGateways` and `LeavesConnectionUnverifiedIfAllSegmentsOfItsWorkerAreArchived`

## Cost

If an operator's disk loses every record of a link's connections in one run but keeps that run's segment, the deliveries are `unverified` instead of a contradiction.
A copy of a gateway's `log` directory without the files beside it still cannot show a missing series, since only those files name it.
`LeavesConnectionUnverifiedIfCopyOfLogLacksAllSegmentsOfItsWorker` is expected to fail.
