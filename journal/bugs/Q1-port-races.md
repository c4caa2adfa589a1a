# Q1, Q4, Q8: tests and a benchmark lose a port

## Found by

A model that ran the tests and CI on 0.3.0, and one that tested the daemons.

## Symptom

The video test failed with "Address already in use". `EpochHistoryTest` threw "Bad expected access" once. One `bench
load` run gave no result.

## Cause

The video test reserved one of its six ports. `LoopbackFixture`, `MembershipTest`, the capture test and the benchmark
released an ephemeral port and bound it again, while other sockets drew from that range. `allocate_address` also probed
a port before it had the reservation, and so could occupy another test's port for a moment. These causes are from the
code: the failures are too rare to repeat.

## Fix

`PortReservation` and `allocate_address` reserve ports below the ephemeral range, by the same abstract socket names, and
probe only what they have reserved. The fixtures report the error's message.

## Test

`PortReservationTest.PortsAreDistinctAndNotEphemeral`. The benchmark has [its own](Q4-benchmark-port-race.md).

## Cost

None.
