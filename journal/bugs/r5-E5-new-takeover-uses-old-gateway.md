# A takeover just after a planned move lost its first commands

## Found by

A model that checked recorded histories.

## Symptom

An operator with long messages released a robot and took it again within 0.5 s of its planned move. About one accepted command per move was lost, and once 24 in a row.

## Cause

`CommandRoute` keeps commands on the old link while a message is on its way there. That state outlived its takeover, and the old gateway, which gets no more statuses, dropped the new lease's commands.

## Fix

The route forgets the old link and its substreams when a takeover starts to acquire. By then the previous lease's commands have arrived or expired.

## Test

`OperatorStationTest.TakeoverAfterPlannedMoveSendsNoCommandThroughOldGateway`.
