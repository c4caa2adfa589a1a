# W3: a driven robot's planned move loses or reorders accepted data

## Found by

Models that tested takeovers and recorded histories.

## Symptom

A rolling restart cost a driven robot up to 255 datagrams. Traffic on an exempt channel made a move lose the operator's messages. An operator far
from an unused gateway made a move reorder at the gateways' application. A burst of small commands with a long lifetime was cut.

## Cause

The robot moved without knowing whether its operator had reached the new gateway. An exempt datagram ended the old downlink at its deadline,
while a long message was still on it. The robot shortened its hold by the round trip to the operator's most distant gateway. A barrier was needed only above 1,400 bytes.

## Fix

The new gateway tells the standby connection that the operator is present, and at what distance. A robot with exempt channels also waits until its
operator has no long batch on the way. Every batch with a longer lifetime needs a barrier. The hold ends [on evidence](W4-planned-move-loss.md).

Two options were rejected. The operator could list its gateways in each request, but it may know one under another key than the robot does.
The new gateway could refuse exempt datagrams until the operator has switched, but that would block an emergency stop for up to 2 s.

## Test

`PlannedMoveTest.DrivenRobotWaitsForItsOperatorAtRestartedGateway`, `ExemptChannelDoesNotOvertakeMessageOfOperator`,
and `DeliversQueuedCommandsThatFitOnePacket`; `HandoverTest.KeepsUplinkOrderOfRobotWithDistantOperator`; `tests/e2e/test_planned_moves.py`.

## Cost

A driven robot's move starts up to 3 s later. With an exempt channel, its operator refuses long messages from the preparation until the move.
