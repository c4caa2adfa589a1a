# A delay spike of the robot's own links moved a working takeover

## Found by

A model that tested fleets of real daemons. It was an unreleased regression of the [search from a slow route](r5-X5-operator-search.md).

## Symptom

After 3 s with 200 ms more round trip on its modems, a robot moved to a gateway near its operator and 170 ms from itself. It got no command for 9 to 25 s.

## Cause

The operator searched if its commands were late and it had a much faster link. The robot's own delay satisfies the first condition, and the operator's location the second.

## Fix

The operator searches only if its own round trip exceeds the commands' lifetime. No command can then be on time at that gateway, so the move loses nothing. This also protects robots of 0.5.0.

The proposal to search whenever the operator's gain covers the excess was not built: a smaller spike satisfies it, and the operator does not know the robot's leg to the other gateway.

A takeover therefore stays where only the sum of both legs is too slow, as in 0.5.0. That needs the robot to compare the sums before it follows a search.

## Test

`OperatorRouteTest.DelaySpikeOfRobotsOwnLinkCausesNoMove`, and an expected failure beside it for the remaining case.
