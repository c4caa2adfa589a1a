# An operator's write error left commands without a row

## Found by

A model that tested the operator's tools.

## Symptom

With 2 s of write errors and 20% loss, 40 of 205 `unknown` commands had no row in `reconcile` under their sequence number.

## Cause

A command's row came from joining two records of the operator: its `sent` record, and the `CommandRange` that is written with its outcome. A failed commit could lose either.

## Fix

The writer repeats the `CommandRange` records of failed commits, and a stalled disk's backlog keeps them. `reconcile` gives each command of such a record a row even without
a `sent` record, and resolves it from the robot's log. A failed commit's frame can be readable, so a repeated record causes no second row.

## Test

`test_commands_have_rows_after_write_errors_of_the_operator`, `PendingCommandTest.HaveRowIfFailedCommitHasLostUnknownOutcome`,
`HaveOneRowEachIfFailedCommitHasLostSomeTransmissions`, `RepeatedCommandRangeCausesNoSecondRow` and `DiscardKeepsNewestCommandRanges`.

The second one used to omit a commit. It now makes the writer fail, and checks one more command.

## Cost

`reconcile` reads each segment with such records once more. The writer keeps at most 16,384 of them, and none beyond its exit.
A command whose `sent` record is lost has no `first_send_id`, and a second row by the number of the operator's leg.
