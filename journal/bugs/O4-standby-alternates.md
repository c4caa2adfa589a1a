# O4: a robot never finds an operator that has lost three or more gateways

## Found by

A model that recorded histories.

## Symptom

With four of six gateways unreachable for the operators, six of eight robots got no command for the whole 25 s.

## Cause

Each search for a standby began with the robot's preferred gateway, and excluded only the previous standby's. So it alternated between two, every 1.5 s.

## Fix

The search continues after the previous standby's gateway. A robot without contact waits 220 ms at each, so it visits twelve gateways in under 4 s.

## Test

`OperatorSearchTest.RobotFindsOnlyOneOfTwelveGatewaysThatItsOperatorReaches`.

## Cost

A robot whose operator has crashed makes three handshakes per second, until 10 s after its lease has expired.
