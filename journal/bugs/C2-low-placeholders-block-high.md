# `low` placeholders blocked `high` datagrams on a full operator link

## Found by
A model that checked a cluster's history, after the fix of C2.

## Symptom
Beside `low` batches with a lifetime of 1 s on 1 Mbit/s, 55% of the `high` datagrams arrived. On 500 kbit/s, 2 of 391 batches did.

## Cause
Each deferred datagram left a placeholder of its own priority in the stream, even if it was dropped afterwards. The link was full for `low`,
so the stream waited behind the placeholders, and they took the link.

## Fix
Consecutive datagrams share one placeholder, which is `high`. It travels to the operator's leg with its batch, and is sent only if that is
admitted. All `high` datagrams now arrive, and 13% of the batches on 500 kbit/s.

## Test
`DeferredBatchTest`, `RelayedBatchTest.LowBatchesOnFullOperatorLinkDoNotPauseStream`

## Cost
A lost placeholder loses all of its datagrams.
