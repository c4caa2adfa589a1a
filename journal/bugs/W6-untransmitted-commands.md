# Commands that were never transmitted had no row

## Found by
Models that tested a cluster's history and the operator's tools.

## Symptom
1. After a gateway was killed, 34 of 2,190 `unknown` commands had no row in `reconcile`.
2. If an operator crashed within one commit of a failover, its last commands had rows with the previous epoch.

## Cause
1. A `Reset` makes queued commands `unknown`, and the endpoint refuses them later. Rows were made only from transmissions.
2. No log has the new epoch. The robot's is no substitute: the operator's differs after a reset of its own leg, and is 0 between connections.

## Fix
1. `reconcile` reports a command that is both `unknown` and refused as `not_delivered`.
2. The manual says to look a command up by its sequence number, which is unique. The row's epoch could be right only if commands
   waited for a commit after each failover.

## Test
`ReconcilerTest.UnknownCommandThatWasNeverTransmittedIsNotDelivered`

## Cost
None. The row is still missing if the connection closes and then a new segment starts, both between the reset and the refusal.
