# R3: a silent gateway delays a takeover

## Found by

A model that reviewed the scale.

## Symptom

A takeover waited 0.8 s for any silent gateway, and an operator had a thread and a log per gateway.

## Cause

The check for a second robot waited for a handshake with every gateway.

## Fix

See [the operator's daemon](../operator-daemon.md#a-silent-gateway).

## Test

`OperatorStationTest.SilentGatewayCostsItsRoundTripAndAMargin`, `test_threads_do_not_grow_with_robots_or_gateways`.

## Cost

A second robot at a gateway that answers late ends a takeover, where it used to prevent it.
