# A failed commit at the start or the end of a connection left datagrams without a row

## Found by

A model that tested the operator's tools.

## Symptom

A robot's disk was full while its link died: 84 of 117 `unknown` outcomes had no row. For a connection that began and ended while it was full, 87 of 148 had none.

## Cause

[The earlier fix](N-failed-commit-leaves-no-row.md) infers transmissions only between two `sent` records, and here the first or the last was lost.

## Fix

After a failed commit or a discarded backlog, the writer repeats the first and the last `sent` record of each connection and client, with the connection's opening record.
`reconcile` also lists what lies between the `sent` records of one segment. Both cases now lack no row. Records per client keep the detection of ambiguous send identifiers exact.

| Option | Result |
| --- | --- |
| Repeat a lost close record too | [Built later](N-crash-of-closed-connection.md), with a record of its original time |
| Repeat an operator's `sent` records too | Built and removed. Its closed connection seemed to continue, so later commands were `received`. Its `CommandRange` records suffice |
| A final row for each connection without a send in its last segment | Not built. Every idle direction would get one after a rotation |

Still open: if the fault lasts until the sender ends, nothing can be written, and 81 of 113 outcomes have no row. Only the connection that was open before the fault
gets a row of count 0, once the sender has logged again. The trailer `interrupted` would give it that at once, but `events` would list a crash that did not happen.

## Test

`FailedCommitTest`, of which `DatagramsHaveRowsIfDiskIsFullUntilExit` is expected to fail, and `CommitBacklogTest.DiscardKeepsFirstAndLastSentRecordWithTheirConnection`

## Cost

The writer keeps up to 16,384 records during a fault. Their rows have the time of the recovery as `logged_at`. No format change.
