# A takeover lost datagrams without a gap or a reset

## Found by
Models that tested takeovers, channels, connectors and a cluster's history.

## Symptom
A 3.3 s outage, a false failover alarm, the start of a connection or a lease, and a new reader each lost datagrams without a
`Gap`. A timeout gave the operator no `Reset`.

## Cause
Each place that dropped something had to report it. The operator discarded gaps without the lease, and the gateway told only a
holder of a reset.

## Fix
Both ends derive gaps from numbers. Commands name their predecessors, and requests say how many have expired. The operator starts
later connections at 0, and a `RelayedReset` names the last number. Every requester gets that message, again for as long as it
names the connection. The gateway counts a datagram as unread only by the holder's own list, and the operator trusts that count
only once a status confirms its latest list.

## Test
The `unreported_gap` check of `mpdgram search --operators`, `check_relayed_losses_have_gaps`,
`TakeoverScenarioTest.ReportsLossesOnLossyLegsAndAcrossExpiry`, `RelayTest.TellsOperatorOfResetAfterLeaseHasExpired`,
`test_new_reader_gets_first_answer_or_gap`

## Cost
Version 3 of the takeover messages: 12 more bytes per command. A sparse command that is lost on the robot's leg can have two gaps.
