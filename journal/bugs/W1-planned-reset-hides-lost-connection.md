# W1: a planned reset hides the loss of a whole connection

## Found by

The operator search, seed 52001323.

## Symptom

A robot moved to a gateway that failed before it had relayed anything, and then reconnected. Its operator saw one planned move: no gap and no ordinary reset, although
0.2 to 1.2 s of datagrams were lost. If the robot came back to its first gateway, the old epoch's `Reset` waited for as long as commands were sent, and their outcomes kept that epoch.

## Cause

After the old gateway's planned reset, the operator took any later connection for the move's destination. It also assigns commands to connections by their gateway.

## Fix

The first status of a connection names the one that the robot is leaving. If that is not the operator's previous connection, this ends with an ordinary reset. If the status
is lost, the new connection starts with a gap. Two consecutive connections through one gateway are never a planned move.

## Test

`PlannedMoveTest.OperatorGetsUnplannedResetIfNewGatewayCrashesBeforeItRelays`
