# W3: the old gateway accepts emergency stops that the robot no longer reads

## Found by

A model that recorded histories.

## Symptom

When a robot moved because its operator had lost the gateway, that gateway's application lost about 1 s of accepted datagrams on an exempt channel.

## Cause

A gateway that relays commands ignored the robot's request to end the downlink until the operator had switched, which this operator could not tell it.

## Fix

The request ends the applications' sends at once. Only the relay continues.

## Test

`HandoverTest.LosesNothingOfApplicationsIfOperatorNeverEndsOldDownlink`.
