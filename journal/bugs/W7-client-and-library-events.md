# A client's events followed their Reset, and is_closed hid the last ones

## Found by

Models that tested the client libraries, the protocol core and the cluster under faults.

## Symptom

Clients got refusals, `Writable` and `LeaseChange` with an epoch that had ended. The documented loop ended
before the last outcomes and the `Reset`. A client that polled events first lost its unread datagrams in a
planned move.

## Cause

A client stamped its own events with the latest epoch, live or not. `PeerSummary` kept a lease's ended epoch,
and let the old connection's events replace the new one's. `is_closed` ignored queued events, and every
`Reset` discarded the queued datagrams.

## Fix

A client's own events take the newest live connection, or epoch 0. `PeerSummary` keeps events per connection.
A planned `Reset` waits for the queued datagrams, and other events pass it. `CloseTracker` delays `is_closed`
until the events are polled. Requiring that unconditionally would hang programs that only call `process` while
closing, so two such calls without a poll end the wait. A client also gets the `Writable` that a crashed
daemon owed it.

## Test

`test_refusal_without_a_connection_has_epoch_zero`, `test_is_closed_only_after_the_last_event`,
`PeerSummaryTest`, `ClientStateTest.PlannedResetWaitsForUnreadDatagrams` and
`ClientSessionTest.WritableFollowsDelayedRefusalAndLossOfTheDaemon`.

## Cost

None.
