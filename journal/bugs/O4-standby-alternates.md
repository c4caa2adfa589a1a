# O4: a robot never finds an operator that has lost three or more gateways

## Found by

A model that recorded histories.

## Symptom

With four of six gateways unreachable for the operators, six of eight robots got no command for the whole 25 s.

## Cause

Each search for a standby began with the robot's preferred gateway, and excluded only the previous standby's. So it alternated between two, every 1.5 s.

## Fix

The search continues after the previous standby's gateway. A robot without contact waits 220 ms at each, so it visits twelve gateways in under 4 s.

A model that tested this found that the robot of a crashed operator kept that pace, and so often had no standby: 21 of 55 failovers paused emergency stops
for 211 to 278 ms. Only the first pass is fast now.

## Test

`OperatorSearchTest`.

## Cost

During that pass, 0.3 s with three gateways and 3 s with twelve, about a third of failovers are still that slow.
