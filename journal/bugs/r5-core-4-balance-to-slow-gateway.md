# Balance moved robots to a gateway that could not serve them

## Found by

A model that tested the core with real daemons.

## Symptom

The round trip to one of two gateways rose to 400 ms. Its robots failed over, and balance moved them back, where every send was refused as `paths_too_slow`. They never left.

## Cause

Optional moves trusted the distances of the latest survey, and nothing made a robot leave a gateway that answered late.

## Fix

An optional move waits while its standby is clearly slower, and `DelayMonitor` finds a faster gateway ([the options](../slow-gateways.md)).

## Test

`SlowGatewayTest`, of which all but `SlowLinksMoveNobodyAndCostFewPings` fail without the fix.
