# `reconcile` had no row for unknown outcomes of a failed commit

## Found by

A model that tested the operator's tools: 74 `unknown` outcomes of one fault run had no row.

## Symptom

A robot and its gateway both had write errors for 2 s. 88 of the robot's 151 `unknown` outcomes on one channel had no row.

## Cause

The failed commits lost the `sent` records, and the receiver had logged neither a delivery nor a gap. The join skipped every sequence number without a record.

## Fix

Sequence numbers are consecutive. One without a record that lies between those of consecutive segments of the sender was therefore transmitted, and gets a row.
That reproduction then lacks none, and the fault run gains 72 rows. The rows of seven other runs are unchanged.

## Test

`ReconcilerTest.ListsDatagramsOfFailedCommitThatReceiverHasNotLogged`

An operator's commands needed [another fix](N-failed-commit-leaves-no-command-row.md).
