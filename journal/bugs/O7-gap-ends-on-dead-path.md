# O7: a short coverage gap causes a failover

## Found by

A model that tested the transport.

## Symptom

When a gap of 0.5 s ended on a path that had been dead for 8 s, about half of the connections were reset as
`gateway_failed`.

## Cause

That path's joins had backed off to about one Request per second, so another gateway answered first.

## Fix

Joins do not back off while no subflow is responsive.

## Test

`GapThatEndsOnLongDeadPathKeepsConnection`.

## Cost

Up to ten Requests per second and address on a dead path, until the connection recovers or times out.
