# Two large deferred batches stalled an operator

## Found by
A model that tested a cluster's history. It was a regression of the [fix for split batches](W5-batches-split-by-relay.md).

## Symptom
With batches of 1,000 datagrams on two channels, commands paused for up to 237 ms.

## Cause
For each arrival, `SuccessorQueue` examined every held datagram, and for each of those scanned the others. Each delivery also scanned all placeholders.

## Fix
Both are indexed by channel, and only the first held datagram of each channel is examined.

## Test
`SuccessorQueueTest.TimePerDatagramDoesNotGrowWithBatchSize`

## Cost
None.
