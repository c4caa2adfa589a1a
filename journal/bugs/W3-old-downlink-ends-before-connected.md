# W3: both gateways refuse a datagram that could wait

## Found by

A model that read the checker, which excused this. Without the excuse, seed 52000168 of the operator search fails.

## Symptom

The old gateway refused a datagram with a lifetime of 1.6 s as `not_connected`, just before the new gateway's `Connected`.

## Cause

If a downlink flow is urgent, the robot requested the end of the old downlink at once. With jitter or a nearer old gateway, that request arrived first.

## Fix

The request waits for half of the difference of the round trips and of their jitter. The checker's excuse is gone, and so is the search's excuse for refusals under heavy jitter.

## Test

`SearchSeedTest.EndOfOldDownlinkFollowsConnectedOfNewGateway`

## Cost

The downlink of such a move switches that much later.
