# `reconcile` misjudged where an operator's log ended

## Found by
Models that tested a cluster's history and the operator's tools.

## Symptom
After a second Ctrl-C, none of an operator's 62 unknown commands had a row. With `--snapshot` and an early copy of the operator's log,
1,088 confirmed commands counted as 2,202 unknown outcomes.

## Cause
A takeover counted as crashed exactly if the connection of its latest `pending` record had no close record. A forced exit writes one, and a copy lacks it.

## Fix
The operator also logs its pending commands after each reset, so an orderly end leaves none, and `reconcile` ignores the close record.
What follows the end of a copied log is `received`, as documented.

## Test
`PendingCommandTest`, `test_confirmed_commands_have_no_rows_after_release`

## Cost
In a snapshot of a crashed sender that has not started again, its last datagrams are `received` instead of `delivered`.
A command after the end of its operator's log has a row by its own number, and one by that of the operator's leg.
