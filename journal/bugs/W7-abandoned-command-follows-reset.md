# W7: after an operator's crash, an outcome follows the reset of its epoch

## Found by

A model that ran a random fault history.

## Symptom

An operator's daemon was killed 0.4 s after a failover. Its client then got three `unknown` outcomes with the epoch whose `Reset` it already had.

## Cause

Commands wait at the next gateway before the old connection ends, and belong to the next connection. The table from which a client reports outcomes after a crash has the epoch of the send call.

## Fix

An operator's client gives such a command the newest epoch, as the daemon would.

## Test

`ClientSessionTest.AbandonedCommandDoesNotFollowResetOfItsEpoch`
