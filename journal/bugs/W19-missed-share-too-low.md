# A takeover's missed share was too low

## Found by
A model that [fixed W17](W17-working-takeover-down.md), as the cost of that fix.

## Symptom
The share stayed low if the network lost mainly the operator's channels, as it does with long messages beside small unread datagrams.

## Cause
A lost sequence number has no known channel, so the operator applied each leg's overall loss rate to its channels.

## Fix
The robot and the gateway report how many outcomes on those channels are `unknown`. The operator counts them as missed, up to the number of
sequence numbers that it has lost, because a lost acknowledgement also causes that outcome. It reports the higher of the two shares.

## Test
`HealthMonitorStreamTest`, `test_loss_of_read_messages_is_not_diluted_by_unread_channel`

## Cost
During loss, one more small message per request on each leg. While all outcomes are `unknown`, as with a stalled disk at the operator,
the losses of unread channels count too.
