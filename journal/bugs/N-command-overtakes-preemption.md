# A supervisor's first commands overtook its request

## Found by
A model that tested a cluster's history.

## Symptom
At 500 commands/s, the first 1 to 4 accepted commands were dropped as `not_lease_holder` in 7 to 17 of 24 preemptions.

## Cause
The request has a longer lifetime and another subchannel. While both waited in a send queue, the earlier deadline left first.

## Fix
If its send queue is not empty, the operator or the gateway puts a copy of the request before the first command of each subchannel.
The copy has the command's priority. As a `high` message, it displaced a long command ahead of it, as a model that tested the fix found.
Waiting for the grant was rejected, because the robot would have no commands for a round trip.

## Test
`PreemptionTest.NoCommandOfSupervisorOvertakesItsRequest` and `PreemptionTest.CopyOfRequestDisplacesNoLongCommand`

## Cost
Until the grant, up to one copy per request, leg and subchannel.
