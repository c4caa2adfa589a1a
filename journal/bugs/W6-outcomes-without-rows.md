# Clients and operators could not find their outcomes in reconcile

## Found by

Models that tested the storage and the client libraries.

## Symptom

A client that looked up `first_send_id` found other datagrams' rows. None of an operator's unknown commands
had a row. After a daemon's crash, a client's outcomes named sequence number 0.

## Cause

The log has the daemon's send identifiers, and each client has its own. An operator's outcome is numbered by
the takeover, and its log by the connection to one gateway. A missing sequence number had no value of its own.

## Fix

The one key is the epoch and the sequence number of the `OutcomeReport`. An operator logs a `CommandRange` for
each unknown outcome, and `reconcile` numbers those rows as the application saw them. A missing number is
`kNoSequence`. Logging the clients' send identifiers was rejected, because every client counts from 0 and has
no lasting name.

## Test

`tests/e2e/test_client_reconciliation.py`, and `test_outcome_after_a_daemon_crash_has_no_sequence_number`.

## Cost

Log format 3, which earlier releases cannot read. The outcomes that were outstanding at a daemon's crash
cannot be looked up.
