# A datagram that was lost just before its daemon crashed had no row

## Found by

A model that checked recorded histories.

## Symptom

A client had an `unknown` outcome with a sequence number, and `reconcile` listed nothing for it.

## Cause

Rows were made only from records. The sender had not committed one, and the receiver knew of no later datagram.

## Options

| Option | Result |
| --- | --- |
| Write each sequence number to a file before the packet leaves | Not built. A stalled disk would stop the traffic, also through a mapping |
| Log a reserve of sequence numbers in advance | Not built. Each crash would add rows and totals for datagrams that never existed |
| A last row without a count | Not built. Programs that read the output of 0.3.0 expect a number |
| A last row with a count of 0 | Chosen. Such programs expand it to nothing, and no total changes |

## Fix

Each connection or takeover that was open at its sender's crash ends with a row of count 0, which stands for any later datagram. It is `not_delivered` if the
receiver has logged its close. Earlier numbers that neither log has were certainly sent, and are now `indeterminate` instead of missing.

A model that tested this fix found three faults:

| Fault | Cause | Fix |
| --- | --- | --- |
| 36 commands that the robot had read also matched a `not_delivered` row | An operator's link got a final row, which covered the takeover's greater numbers | Only the takeover gets one |
| 526 confirmed datagrams were `indeterminate` after their segments had been archived | A last segment without sends was taken to mean that none was ever logged | Numbers count as unlogged only if the inputs reach back to a send or to the opening |
| Up to 66 commands had no row if the crash came just after a failover | The new link's log had moved on before the old link committed their record | The pending commands of a link that was left in the last 6 s count too |

## Test

`OpenEndTest`, `ReconcilerTest.CommandsOfPreviousLinkHaveRowsIfCrashFollowsFailover`, `test_last_datagram_of_a_crashed_daemon_has_a_row`, and `test_row_of_each_unknown_outcome_agrees_with_the_receiver`, which no longer permits a missing row.

## Cost

One row per open connection and crash. A connection that began after the sender's last commit gets one only from the receiver's log, once the sender has connected again.
