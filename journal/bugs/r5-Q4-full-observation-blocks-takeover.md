# With 1,000 observations, no other robot could be driven

## Found by

A model that tested the takeover.

## Symptom

`lease acquire` failed with "an operator observes at most 1000 robots".

## Cause

The limit counted every `RobotClient`: also the driven robot, and those that only await their last outcomes.

## Fix

It counts observations, and `OperatorStation::acquire_lease` can no longer fail.

## Test

`OperatorStationTest.RefusesMoreRobotsThanAGatewayServes`.
