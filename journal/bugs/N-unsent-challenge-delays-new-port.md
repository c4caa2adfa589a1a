# An unsent challenge delayed a path's new port

## Found by

A model that traced one failure in 236 runs of `test_path_leaves_broken_flow_while_another_path_works[iifname lan]`.

## Symptom

The failure did not recur in about 2,500 runs of the test or a copy with a packet capture, and its output was not available. In 6 of them the path recovered
10 s late. The two captures that were read show 5 datagrams sent from the broken port after the new one had reached the gateway, and the status of the inspected run was `lossy`.
That status now [ends 10 s after the last loss](W18-false-alerts.md). Without that limit, it would presumably have outlasted the test's timeout of 30 s on an idle path.

## Cause

If the first packet from a new port was smaller than an Address Challenge, the gateway sent none, to avoid amplification. It still started the interval of 20 ms
between challenges. So the next packet was only acknowledged, at the old port. The robot took the path for responsive, and sent datagrams from the old port,
because nothing had answered the new one.

## Fix

A challenge without credit starts no interval.

## Test

`RouteValidatorTest.ChallengeWithoutCreditDoesNotDelayNextOne`. With the fix, 1,680 of 1,680 runs of the original test passed within 3.6 s.

## Cost

None. An unvalidated address still gets at most one challenge per packet, and no more bytes than it has sent.
