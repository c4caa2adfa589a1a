# An operator did not search for a robot that it could not command

## Found by

A model that checked recorded histories (X5), and one that tested the core with real daemons (core-1, core-5).

## Symptom

| Trigger | Before | After |
| --- | --- | --- |
| The robot returns after 17 s, at a gateway that the operator cannot reach | No command ever | 1.4 s |
| It crashes and returns there at once, or fails over to such a gateway | 4.5 s | 0.7 to 0.9 s |
| Only the operator's packets to the robot's gateway are lost | 1.1 s | 0.9 s |
| The operator's round trip to that gateway rises to 400 ms | No command ever | All arrive from 5 s on |

## Cause

`RobotClient::is_searching` needed a silent robot and an unreachable previous gateway, and ended after 15 s.

## Fix

The operator searches after 500 ms of silence while any gateway is unreachable, 250 ms after the robot's gateway has become unreachable, and once its own round trip has exceeded its commands' lifetime
for a second beside a link with less than half of the round trip. The robot does not return by distance, because the operator's leg counts in [its comparison](../slow-gateways.md).

The first rule also applies during a robot's own coverage gap, and at first moved it afterwards. The robot now ignores a search for 500 ms after such a gap.
Leaving the requests to the robot's reachable gateway unmarked failed instead: with two gateways, that is the one at which a restarted robot must find the search.

Without those two delays, 50% of loss on the operator's own link moved the robot of `PlannedMoveTest.FaultsOfOperatorsOwnLinkMoveNoRobot`.
In 80 simulated runs with 30 to 80% of such loss there were 3 moves before the fix, 8 without the delays, and 5 with them.

A route that only loses packets, or is [too slow only with the robot's leg](r5-fleet-1-robot-delay-moved-takeover.md), is still no reason to search.

## Test

`OperatorRouteTest`. The simulator cannot cut one robot off from one gateway, so the failover has only the restart's test, which takes the same branch.

## What the search from a slow route still costs

A model that tested it delayed only the operator's route to the robot's gateway for 3 s. The robot moved to a gateway whose own leg exceeded the lifetime, and had no commands for 8 to 12 s.
The search stays, because without it a lasting delay stops the commands for good. The robot should compare the sums of both legs before it follows; that was not built.
`OperatorRouteTest.DelaySpikeOfOneRouteMovesNoRobotToGatewayThatIsTooFar` is expected to fail.
