# `bench load` could lose its gateway's port to one of its robots

## Found by

A model that measured the gateway. One that tested the daemons found the cause.

## Symptom

One run with 3,000 robots gave no result. With the daemon paused for 6 s before it listened, it failed with "Address already in use" in 3 of 3 runs.

## Cause

The benchmark chose an ephemeral port, released it, and started robots that drew from the same range.

## Fix

The port is [reserved below that range](Q1-port-races.md). With the same pause, the daemon listened in 10 of 10 starts.

## Test

`test_no_robot_can_get_the_port_of_the_gateway_daemon`, which fails with release 0.3.0.

## Cost

None.
