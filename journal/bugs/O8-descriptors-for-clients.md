# Local clients took the descriptors of robots' channels

## Found by

A model that tested the storage.

## Symptom

With the descriptor limit that a gateway asked for, 4 clients and 8 workers, 9 of 40 channels delivered
nothing.

## Cause

The required count omitted the clients, which need one descriptor per worker each.

## Fix

The listener accepts only as many clients as the limit leaves room for, and tells the others why. Reserving
for 128 clients was rejected, because gateways that start today would have refused to.

A worker also holds 18 descriptors when idle, and only 16 were reserved. The reserve is now 24.

## Test

`test_clients_cannot_take_the_descriptors_of_robots` in `tests/e2e/test_client_peers.py`.

## Cost

A reload that adds robots does not detach clients that are already attached.
