# A drain to a gateway that the operator had just lost stopped its data for 3 s

## Found by

A model that tested the core with real daemons.

## Symptom

The operator lost the standby's gateway, and the robot's gateway drained 0.35 s later. The operator received nothing for 3.1 s, while the robot obeyed it for most of that time.

## Cause

The move waited for the operator to end its commands through the old gateway, which it does only on hearing the robot at the new one. No second move begins during the first.

## Fix

A robot that has lost contact may move again once the first move waits only for the operator. Commands that still take the first gateway are then lost, and reported as such.

## Test

`OperatorRouteTest.RobotSoonLeavesGatewayThatItsOperatorLostJustBeforeDrain`.
