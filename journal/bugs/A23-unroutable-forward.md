# A missing route to `forward` stalled a worker

## Found by

A model that tested crashes, hangs and growth of the daemons.

## Symptom

While the interface to an application was down, a takeover on other channels got 628 to 749 of 1,000 commands, with
pauses of up to 471 ms.

## Cause

A failed `connect` closed the socket. Every 500 ms, each missing socket retried all channels of its robot on 17 ports
each, for 128 robots without a break.

## Fix

A socket stays open without a route, and connects once one lookup per channel finds a new source address. Another port
is tried only after `EADDRINUSE`, a robot is retried once per round, and a slice of the maintenance ends after 0.5 ms.

## Test

`tests/e2e/test_channel_addresses.py`.

## Cost

One route lookup per remote channel and worker every 500 ms.
