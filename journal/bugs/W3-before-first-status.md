# W3: what a new gateway sends before the first status ends the old downlink

## Found by

A model that tested the [previous fix](W3-mixed-lifetimes.md).

## Symptom

While an operator had a long batch on the old gateway, 3 of 28 moves lost its commands for up to 1.7 s if a gateway's application sent a datagram at `Connected`.
With 15% uplink loss, 5 of 72 did without one.

## Cause

Until the first status, the new gateway knows no holder. It accepted its applications' datagrams, and forwarded requests after 25 ms. The robot ends the old downlink before those expire.

## Fix

An operator that renews here, but routes its commands elsewhere, shows that the robot is arriving. Until the status, and for at most 500 ms, the gateway then forwards no request.
It also refuses its applications' datagrams if that operator reports that the robot has no exempt channel, so an emergency stop is never refused.

With 15% uplink loss, 69 moves then lost no command near a move. Three episodes of about 150 ms remained, 0.6 to 1.6 s before a move. They are undiagnosed, and may be false alarms that the operator followed.

## Test

`PlannedMoveTest.DatagramOfNewGatewayBeforeFirstStatusDoesNotEndOldDownlink`, `RelayTest.SendsNothingToArrivingRobotBeforeItsFirstStatus`

## Cost

A robot that has lost its record of the lease can wait 500 ms longer for requests and datagrams, while its former operator still renews.
