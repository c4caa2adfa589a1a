# An observer of many robots lost 1.7 s in a planned move

## Found by

A model that tested the takeover.

## Symptom

An observer with 6 gateways, 500 offline robots and an uplink of 5 Mbit/s lost over 80 datagrams of a running robot in 9 of 16 moves.

## Cause

It refreshed all parked requests in one tick, which overflowed its uplink, and expected no answer. A request whose refresh was lost twice expired, and its gateway did not announce the robot's arrival.

## Fix

A refresh is repeated after 1 s until the gateway answers. Those of observations leave at 50 per second and gateway, and a takeover's at once.

## Test

`OperatorStationTest.RefreshesOfParkedRequestsArePacedAndRepeatedUntilAnswered`.

## Cost

With 1,000 observations, a new reader's channel takes up to 20 s to reach the gateways that do not have the robot. A planned move waits for the observer's current request.
After a failover in that time, the channel resumes one round trip later.
