# W1: a gateway's crash during its drain passes for a planned move

## Found by

A model that recorded histories.

## Symptom

A gateway was killed or cut off 60 ms after its SIGTERM. Its robots got a `Reset` with `is_planned_move` up to 2 s later, and about 30 lost datagrams were in no gap.

## Cause

The robot set the flag as soon as it had begun to leave, whether or not the old gateway ever named its last datagram. It also waited 1 s for the outcomes of a silent gateway.

## Fix

If the old gateway is unreachable or has restarted before it names its last datagram, the `Reset` has no flag, and the close does not wait. The reason stays `drained`.
With default lifetimes, the simulated reset comes 0.3 s after the crash instead of 1.25 s. [A later fix](N-healthy-drain-passes-for-failure.md) adds one silence timeout.

Long uplink lifetimes had [a separate fix](W1-crash-during-drain-reported-late.md).

## Test

`PlannedMoveTest.RobotGetsUnplannedResetIfOldGatewayCrashesDuringItsDrain`

## Cost

A stall or an outage of over 250 ms in the middle of a move can now cause a reset without the flag.

## A second signal

A model that checked recorded histories found the same for a gateway that exits at a second signal. Its reset now counts as a failure too, which
`ResetIsNoPlannedMoveIfOldGatewayAbortsDuringTheMove` shows. That left 2 of the script's 10 cases, which had [other causes](W1-planned-reset-hides-lost-tail.md).
