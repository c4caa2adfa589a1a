# Confirmed commands counted as unknown without the operator's newest segments

## Found by

A model that tested the operator's tools.

## Symptom

With only the archived part of an operator's log, `reconcile` listed about 900 confirmed commands as `unknown` and `delivered`.

## Cause

Later commands were `received` only after the end of a copy. Robots' datagrams were also after a finished segment with an open connection.

## Fix

Both use `Coverage::outlasts_log`. It also took the segments of an operator's other links for successors, and now judges each link by itself.

## Test

`PendingCommandTest.AreOnlyReceivedAfterLastGivenSegment` and `AreOnlyReceivedAlthoughAnotherLinkHasMoreSegments`

## Cost

None. As for a robot, the datagrams whose outcomes were outstanding at the end of the given log still count as unknown: 41 and 56 in the same scripts.
