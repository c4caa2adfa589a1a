# Commands had no row if a segment started before their outcome

## Found by

A model that checked recorded histories.

## Symptom

An operator lost its link, its log was archived, and it was stopped. None of 194 `unknown` commands had a row in `reconcile`.

## Cause

The record that numbers the commands is written with their outcome. A pass read only the segments that had sequence numbers of its windows.
Refusals were likewise matched with that record only within one segment.

## Fix

A pass also reads each segment of its connections that has such records. Refusals are also matched with those of the previous segment, if a connection continues from it.

A model that tested this fix paused the operator, whose connection then closed before the new segment began: 14 to 38 commands had no row. A client's identifiers are unique in
a takeover, so its records now apply to all segments of that takeover (`CommandsHaveRowsAlthoughTheirRecordFollowsCloseAndRotation`).

## Test

`ReconcilerTest.CommandsHaveRowsAlthoughSegmentsSeparateTheirRecords`

## Cost

Several passes may read the same segments of an operator.
