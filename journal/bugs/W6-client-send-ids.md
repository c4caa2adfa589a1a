# `first_send_id` named another datagram of a local client

## Found by

A model that tested the storage. One that checked [the first fix](W6-outcomes-without-rows.md) showed that it had only changed the manual.

## Symptom

With two clients, 19 to 25 delivered sends read `not_delivered` when they were looked up by `first_send_id`.

## Cause

The log had the endpoint's counter. It equals a client's only if nothing else has sent: no other client, UDP channel or lease message, and no second robot.

## Options

The manual of 0.3.0 says that each client counts from 0, and that `first_send_id` is what `send` returned. Two clients then have the same
identifiers, so no output can serve both by that field alone.

| Option | Result |
| --- | --- |
| Each client counts from a random base | Not built. Unique, but it breaks programs that rely on the count from 0, such as a testing model's history checker |
| Only a daemon's first sender counts from 0 | Not built. It breaks them at their first restart |
| Log the client's identifier only for `unknown` outcomes | Not built. A crash would lose those of all outstanding datagrams |
| Log the client's identifier, and omit it from a row where it is ambiguous | Chosen |

## Fix

A daemon's `sent` record has the client's number and identifier. `reconcile` prints that identifier unless it is in the span of another client of the connection, or of
another takeover of the operator. A span has no end if the connection's close is not logged. The epoch and sequence number find every row in any case.

## Test

`SendIdTranslatorTest`, `DaemonSendIdTest` and `test_rows_have_the_unambiguous_send_ids_of_clients`.

## Cost

Senders that alternate cost half a byte of log per datagram, and a gateway's client that alternates between robots 3 or 4. With five clients, a robot's block
writes on ext4 rose from 0.44 to 0.52 GB per day, and with `data=journal` from 0.88 to 0.93. A first encoding with 3 bytes per datagram gave 0.95 instead of 0.52.

These records would also fill the backlog of a stalled disk sooner, so a full backlog first merges them (`LogWriterTest.FullBacklogFirstLosesOnlySendIdsOfClients`).
The rows of UDP channels have no
`first_send_id`. A client whose records are all missing from the inputs cannot make an identifier ambiguous.

That stays open. A model showed it with a second client that first sent 50 ms before the daemon's crash: up to 11 of its identifiers named the first client's rows. The logs are then the same as if
the first client had sent those datagrams, so the only remedy would empty every identifier of a crashed sole client, which release 0.3.0 gave.
Expected to fail: `SendIdTranslatorTest.OmitsIdentifiersOfClientThatNoCommitHas`.

A later attempt emptied the first N identifiers, where N is the number of datagrams that only the receiver's log has. In that model's script, false matches fell from 9, 9 and 11 to 0 in three runs.
But if the second client's datagrams were lost, 11 still matched in one of three runs (8 without the change), because no log counts them. It would also empty the first identifiers of every crashed sole client, so it was not kept.
