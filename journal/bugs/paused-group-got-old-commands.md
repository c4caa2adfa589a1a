# A paused SO_REUSEPORT group got old commands for too long

## Found by

The model that fixed the read intervals of groups, whose new test failed.

## Symptom

Two prompt members paused for 0.8 s every 4 s. The daemon kept forwarding for 300 ms of the first two pauses, and for all of the later ones, with and
without `udp_diag`. For a single socket, and in 0.3.0, it stopped after 100 ms.

## Cause

A program may steer a group, so a send no longer counts as having entered the member that the lookup names. A prompt read was then no read for the
stall timeout either. That kept its initial value, and since a long wait is forgotten only after 16 reads, two pauses became the read interval.

## Fix

An empty queue after a send counts as a prompt read for the stall timeout, unless another worker has sampled the socket in between. The offsets, and so the proof of a read, are the same.

## Test

`SummedQueueTest.RarePausesDoNotProlongStallTimeout` and `StallDetectionTest.ReadThatSeveralWorkersSeeCountsOnce`.
