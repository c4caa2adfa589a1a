# A client could not send to a robot whose rename was undone

## Found by

Three models, which tested the local clients, the membership and the client libraries.

## Symptom

The client received from the robot, but every send was refused as `not_connected`.

## Cause

The worker gives the restored identity a new `PeerId`, and the client kept its route to the first. A client
that attached later could pick either, by the order of a hash table.

## Fix

Each `Connected` sets the route, and the result of `find_peer` for that name.

## Test

`test_clients_reach_a_robot_whose_rename_was_undone` in `tests/e2e/test_client_peers.py`.

## Cost

None.
