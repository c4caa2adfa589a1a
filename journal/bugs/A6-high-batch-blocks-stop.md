# An operator's `high` batches blocked the emergency stop

## Found by
A model that checked a cluster's history, after the fix of A6.

## Symptom
Beside one `high` batch of 100 kB per second on 1 Mbit/s, 20% of the stops arrived, with pauses of 0.9 s. A supervisor needed 3 to 5 s.

## Cause
Nothing of the same priority passes a started batch, and there is no priority above `high`.

## Fix
Lease messages pass a started batch with a long lifetime, because no application receives them.

A stop is received, so a level above `high` would put it inside the batch. Holding the batch at the robot would make sequence numbers
decrease, and relaying it as `normal` would falsify its priority. So the batch yields (`BlockingLimit`): the stop drops the rest of a
relayed batch that needs over two thirds of its slack, and for one second such batches are refused whole. The longest pause is now one lost stop.

## Test
`LeaseMessagePassesStartedBatch`, `StopEndsStartedRelayedBatch` and `RelayedBatchThatWouldBlockRepeatedStopIsRefusedWhole` in `SlowLinkTest`

## Cost
While an exempt channel sends `high` datagrams, no `high` batch of commands passes that takes longer than about 90 ms on the robot's link.
Such data must be `normal`, or one message.

## A fault of this fix

The search with operators found `missing_outcome` in 3 of about 5,000 seeds. Where lease messages alone filled the window, they passed
the started batch for ever, so it never expired. A lease message now passes only if it was offered before that batch's deadline
(`SearchSeedTest.BacklogOfLeaseMessagesDelaysNoOutcome`).
