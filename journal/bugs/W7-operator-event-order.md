# An operator's and a lease's events followed their Reset

## Found by
Models that tested takeovers, channels, bindings and a cluster's history.

## Symptom
Outcomes, hints and `LeaseChange` came after their epoch's `Reset`. In a move, the `Reset` preceded `Connected` and discarded
unread datagrams.

## Cause
Every event got the stream's latest epoch, whatever its state.

## Fix
One `EventSequencer` writes all of an operator's events. A planned `Reset` waits for the old gateway's outcomes and for the
datagrams' deadlines. Any other makes the open outcomes `unknown`. The gateway ends its view of the lease before the `Reset`.

## Test
The `event_order` check of the simulator, `check_operator_event_order`, `RelayTest.EndsLeaseBeforeReset`

## Cost
Commands that are unconfirmed when the robot's connection ends are `unknown`, although some would have been confirmed later.
