# `reconcile` denied commands after an operator's segments were archived

## Found by

A model that tested the operator's tools.

## Symptom

With a crashed operator's segments in one archive directory, 26 and 66 `unknown` commands that the robot had read matched a `not_delivered` row of count 0.

## Cause

An operator's log was recognized only by the directory name `gateway-N`. Elsewhere its idle link passed for a robot, and got a final row that covered the takeover's greater numbers.

## Fix

A key is also an operator's if a gateway's log names it as one, or if any of its links has logged a takeover. A link's connection no longer counts as continuing
beyond the inputs if the next segment of its directory is among them.

## Test

`OpenEndTest.IsAbsentForIdleLinkThatGatewayNamesAsOperator` and `IsAbsentForIdleLinkIfAnotherLinkHasTakeover`

## Cost

None. An idle link's archived log that is given without any of those still gets a final row, which is `indeterminate`.
