# A lease outlived its operator, and a distant supervisor preempted

## Found by
Models that tested takeovers, connectors and the logs.

## Symptom
A daemon that started 10 s after its operator had left refused commands for 3 s. A gateway that missed a release refused them
until `lease_ms`. A supervisor whose commands could not arrive preempted. A gateway logged an expiry of a lease that continued
elsewhere.

## Cause
The stored grant had no expiry. Nothing repeated the last status. The operator measured only the direction of the statuses.

## Fix
The grant stores its expiry. The robot repeats the end of a lease until the expiry that it last announced. Each status returns the
age of the latest request over both legs. A gateway logs no expiry for a silent robot.
The stored expiry first failed 2 of 400 simulations, because each simulated process has its own clock. A host has one, so the
simulator now converts the time.

## Test
`LeaseTest.NextProcessDoesNotProlongLease`, `RelayTest.LogsNoExpiryForSilentRobot`, `tests/regression/takeover_test.cpp`

## Cost
Four writes of shared memory per second during a takeover, and up to 30 statuses after it.

## Faults of this fix
The promise check reported `lease_is_exclusive` once. It starts each process in another time namespace, so the
stored expiry could lie in the past. The record now has it on the host's clock, without the namespace's offset. Comparing
the wall clock too was tried first, but revived an expired lease after a backward step. The record of 0.3.0, whose name and layout differ, was not read at all, and is now imported. The tests are
`test_lease_continues_in_a_process_with_a_later_monotonic_clock` and `test_upgraded_robot_continues_the_lease_of_its_previous_process`.
