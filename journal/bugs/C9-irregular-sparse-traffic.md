# Irregular sparse traffic was sent into a dead path

## Found by

A model that tested timing.

## Symptom

At 2 irregular datagrams per second, 53% were on time in the 500 ms after a silent path death.

## Cause

Confirmations are planned for predicted frames. Any other datagram left on evidence that was hundreds of milliseconds old.

## Fix

Once a source has proved irregular, which takes three frames, such a batch gets a probe and waits for the answer. That gives 99.2% on 20 simulated seeds.
It is the part of the [wider attempt](C9-misses-after-path-death.md) that prolongs no stall: there is at most one probe per batch, and none on an overdue path.

Doing so from a connection's first datagram, and for `high` too, gave 99.6%. But it broke the bound of 8 ms on the hold of `high`, and added probes to periodic telemetry.

Still open: connections with only `high` traffic, and paths on which a round trip's wait leaves no time for the other path. At 80 ms RTT, 54% are on time.

## Test

`PathFailoverTest.IrregularSparseTrafficSurvivesPathDeath`.

## Cost

One round trip of latency: the median is 45 instead of 15 ms. The overhead is 112% instead of 103%.
