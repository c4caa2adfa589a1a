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

## Test

`OpenEndTest`, `test_last_datagram_of_a_crashed_daemon_has_a_row`, and `test_row_of_each_unknown_outcome_agrees_with_the_receiver`, which no longer permits a missing row.

## Cost

One row per open connection and crash. A connection that began after the sender's last commit gets one only from the receiver's log, once the sender has connected again.
