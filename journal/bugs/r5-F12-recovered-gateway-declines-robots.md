# A gateway that had recovered declined the robots of a faulty one

## Found by

A model that tested the core.

## Symptom

Two driven robots left a gateway whose disk was full for 2 s, or whose client was paused. When the other gateway got the same fault 20 s later, they stayed there.

## Cause

Only robots or a change of readiness changed the state of a service. The log had no readiness, that of a paused client does not change, and an offer for a fault could start no trial.

## Fix

The log's writer states its readiness, which replaces a special case of the metrics. An offer for a fault may start a trial of a service that is ready and unused, 15 s after it last failed a robot.
A service that is not ready gets none, so nobody moves while all disks are full or all applications absent.
The first version asked only the first worker's writer, which does not notice a full disk while it is idle. `test_repaired_log_works_without_robots` then failed whenever its robot had another worker.

## Test

`GatewayRecoveryTest`, and that test.

## Cost

If an application is stalled on every gateway but seems ready on an empty one, a robot tries that one at most every 15 s. So it does with any common fault of gateways on the library, which state no readiness.
