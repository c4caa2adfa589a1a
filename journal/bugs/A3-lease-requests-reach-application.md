# Lease requests reached a library robot's application

## Found by

A model that tested the client libraries, the video elements and the examples.

## Symptom

`safe_stop.c` ran its motors for 5 s when an operator asked for its robot, although nobody sent a command.

## Cause

A gateway daemon forwards lease requests on channel 255, which was an ordinary channel in the library. The
example also took any channel for a command.

## Fix

`Receiver::receive` discards `kReservedChannel`. Such a datagram is a `Gap` for the application and in the
log, so its sender never gets `delivered`. It does not count as missed, since no application wanted it. The
daemons use `take_datagram` and still get it. The example checks its channel.

## Test

`test_library_robot_receives_no_lease_request` in `tests/e2e/test_client_peers.py`.

## Cost

Two library programs can no longer use channel 255 between them.
