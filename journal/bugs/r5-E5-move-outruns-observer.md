# A rolling restart without pauses interrupted an observer

## Found by

A model that followed other reviews' leads.

## Symptom

The second of two gateways was stopped 0.15 s after the first one's restart. An observer lost up to 0.4 s of datagrams in a drain, and the driver none.

## Cause

The robot had reconnected to the restarted gateway before the observer, whose attempts are up to 1 s apart. A move waited only for the driver.

## Fix

Each gateway states in its `OperatorNotice` how many observers' requests arrive there, and the robot waits until the new gateway has as many as the old one.
A parked request does not count, since it may have old channels. Faster reconnects would only have shortened the race.

The first version counted the wait from the standby's handshake alone. A model that tested it restarted the other gateway 2.8 s into a drain: the robot waited past the drain's end, and lost 1 s of datagrams.
The wait now also ends 1.7 s after the drain's start. If the next gateway returns later than that, an observer can still miss the time that it needs to reconnect.
A second model hid the start of the drain in an outage, with the same loss. A robot now awaits no observer for 2 s after a silence (`RobotThatHearsOfDrainAfterOutageWaitsForNoObserver`).

## Test

`ObserverTest.MoveWaitsForObserverToReconnectToRestartedGateway`. Of 20 seeds of its scenario, 10 lost up to 9% of 5 s before, and none after. `ObserverTest.MoveLateInDrainWaitsForNoObserver`.

## Cost

An observed robot without a driver moves one of its observer's round trips later. If an observer cannot reach the new gateway, or that runs release 0.5.0, it moves 1.2 s later.
That time does not count towards the second after which long messages are refused. A robot does not wait at a faulty gateway, or while its driver is cut off.
