# A driven robot refused messages for a move that could not happen

## Found by

A model that tested the core with real daemons.

## Symptom

The robot's gateway had a fault, and its operator could not reach the other one. The robot stayed, but refused a third of its long messages as `not_connected`.

## Cause

Only offers for distance and loss gave up at a standby without the operator. One for a fault announced an urgent departure, expired before the preparation's timeout, and was repeated.

## Fix

No migration offer prepares a departure while the operator is missing at the standby.

## Test

`OperatorRouteTest.RobotRefusesNoMessageForMoveThatItsOperatorCannotFollow`.
