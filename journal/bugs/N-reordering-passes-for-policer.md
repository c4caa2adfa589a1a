# Reordering on a loaded link passes for a policer

## Found by

A model that tested the relay. Release 0.3.0 has the bug too.

## Symptom

On an operator's link of 2 Mbit/s with 80% load and 0 to 10 ms of jitter per packet, the gateway dropped most frames for seconds.

## Cause

An overtaken packet counted as lost 30 ms after the path's delay, which excludes the subflow's own queue. The last packets of a frame spend most of those 30 ms in that queue.
False losses at the ends of frames fit a token bucket, so the sender limited itself to a policer that did not exist.

## Fix

On a path that has reordered in the last 30 s, a packet is lost no sooner than 30 ms after its expected arrival, which includes that queue.

## Test

`RelayedBatchTest.ReorderingOnLoadedOperatorLinkIsNoPolicer` loses none of 62,400 datagrams, instead of 2,158.

## Cost

On such a path, congestion control learns of a real loss later by the packet's time in the queue.
