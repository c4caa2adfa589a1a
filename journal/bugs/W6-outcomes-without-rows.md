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

A model that checked recorded histories then showed that this was not enough:

| Case | Cause | Fix |
| --- | --- | --- |
| A client's outcomes at its daemon's crash had no number | A datagram is numbered at its transmission, and the client learned that with the outcome | The worker writes each number to a `TransmissionTable` in shared memory before the packet leaves. A message would still be in the daemon's backlog |
| 24 of 107 commands matched a row of another takeover | Each takeover counted from 0 in the robot's epoch | The count starts at the random session identifier |
| Commands that were lost on the robot's leg, or whose gateway crashed, were `indeterminate` | Only the gateway's log was asked | The robot logs its commands by number. Logging the mapping at the gateway would not survive its crash |
| Commands at an operator's crash had no row | Their `CommandRange` was never written | The operator logs its first pending command with each tick |

## Test

`tests/e2e/test_client_reconciliation.py` compares each row with what the receiver read, over a lossy path.

## Cost

Log format 3, which earlier releases cannot read. Up to 768 KiB of shared memory per sending client and worker.

[Send identifiers](W6-client-send-ids.md) and [the last datagrams before a crash](W6-no-row-before-crash.md) were fixed later.
