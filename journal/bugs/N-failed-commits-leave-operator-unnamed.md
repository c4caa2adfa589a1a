# An operator's commands had no row if no commit of its connection succeeded

## Found by

A model that tested the fixes of the operator's tools.

## Symptom

Its disk was full from its start until after its connection had ended. 123 of 123 `unknown` commands had no row, although the disk recovered before the exit.

## Cause

The writer repeated the `CommandRange` records, but no opening record, and only that has the operator's key.

## Fix

The writer also repeats the latest connection with those records, including [its close record](N-crash-of-closed-connection.md). Now 0 of 106 lack a row.

## Test

`FailedCommitTest.CommandsOfConnectionWithoutSuccessfulCommitHaveRows`

## Cost

If the link had several connections during the fault, all those rows have the `connection_id` of the last.
