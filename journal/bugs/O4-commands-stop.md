# O4: commands stop, or no takeover starts

## Found by

Models that tested takeovers, membership and deployment.

## Symptom

Commands stopped for as long as only the operator had lost the robot's gateway, also through an early revocation. A gateway at the former address
of another got no link from operators. A changed host name ended a takeover, and none started above a round trip of 500 ms.

## Cause

The robot knew nothing of its operator's links. Equal addresses put two gateways in one group. The installation's hash had the host name, and requests had a fixed lifetime.

## Fix

The operator tells the other gateways that it is searching, they tell the robot's standby, and the robot moves if it too has lost contact. Both must
agree, so neither loss on the operator's own link nor a preempted operator moves the robot. Two gateways of one list never share a group.
The hash has no host name, and a request's lifetime follows the distance.

## Test

`test_robot_leaves_gateway_that_only_its_operator_has_lost`, `PlannedMoveTest.FaultsOfOperatorsOwnLinkMoveNoRobot`,
`GatewayListScenarioTest.CommandsResumeIfOnlyOperatorLearnsOfRevocation` (a pause of 0.7 s, where 0.3.0 never resumed),
`GatewayGroupsTest.GatewayAtFormerAddressOfAnotherHasItsOwnGroup`, `test_takeover_survives_restart_under_another_host_name` and
`test_takeover_starts_at_round_trip_above_500_ms`.

## Cost

A robot keeps its standby for 10 s after its lease has expired.
