# A gateway shows a dead uplink as `standby`

## Found by

A model that tested adoption.

## Symptom

At 10 datagrams/s the robot knew after 0.7 s, and the gateway after 6 s.

## Cause

The health report listed only slow and lossy uplinks, so the gateway waited for its own timeout.

## Fix

The report includes a failed path at once, if another one works.

## Test

`HealthReportTest.GatewayLearnsOfDeadUplinkWithinTwoSeconds`.

## Cost

Two control messages per failure.
