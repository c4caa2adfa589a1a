# A10: a robot on two workers after a key replacement

## Found by

Three models, which tested membership, takeovers and the UDP channels.

## Symptom

A gateway with several workers ran with `--previous-key`. A robot that reconnected under the other key had two
connections for up to 4.2 s. A local client got datagrams of the older epoch after the newer one, commands went to
the dead connection without a gap, the robot's source port changed, and the status had two rows for it.

## Cause

The steering byte, which selects the worker, hashed both the robot's and the gateway's key. Superseding, channel
sockets, client streams and the relay all assume that one worker sees all connections of a robot.

## Fix

The steering byte hashes only the robot's key. Superseding across workers was rejected: it needs a message between
threads in four subsystems, and leaves an interval in which both connections deliver.

## Test

`test_robot_has_one_worker_under_all_keys_of_its_gateway` in `tests/e2e/test_membership.py`.

## Cost

The wire version is 4. An observer can now recognize a robot by 8 bits across gateways, and not only across its
connections to one gateway. Robots that share a worker on one gateway share one on every gateway of that size.
