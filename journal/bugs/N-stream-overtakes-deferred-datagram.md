# A channel's return to the stream lost a datagram

## Found by
A model that reviewed the relay, and confirmed it in the simulator.

## Symptom
With long messages and small datagrams on one channel, 12 of 5,536 datagrams were gaps on a lossless operator link at half load.

## Cause
A channel was deferred until its message's deadline. Its next datagram then overtook the last deferred one, which was still queued.

## Fix
The channel stays deferred until the link's estimated backlog has ended, for at most one more lifetime. Without that limit, a lasting overload would keep it deferred.

## Test
`RelayedBatchTest.ChannelReturnsToStreamWithoutOvertakingItsDeferredDatagrams`

## Cost
On a busy link, the channel yields to the stream for up to one more lifetime.
