# A client's PeerId came to stand for another peer

## Found by

A model that tested the client libraries, the video elements and the examples.

## Symptom

After an operator had switched robots, a client's commands for the first robot's `PeerId` reached the second.
In a move, a robot's client named the wrong gateway as the sender, and it never had a gateway's key.

## Cause

The client of a robot or an operator had only `PeerId` 0, and overwrote its identity with each announcement.
The daemon announced an empty identity until it connected.

## Fix

Every identity gets its own `PeerId`, and each connection keeps the one that it started with. Only
`kDefaultPeer` follows the daemon. An operator announces its robot's name from the start, so no send can pass
while the name is unknown. A robot's client may still name any gateway in a send: refusing the previous
gateway would break the documented reply to `command.peer` in each move.

## Test

`test_peer_of_a_released_robot_does_not_reach_the_next_one` and
`test_each_gateway_of_a_move_keeps_its_identity` in `tests/e2e/test_client_peers.py`.

## Cost

A client's peers are no longer all 0. An operator's client tells robots apart by name, because an operator
does not learn their keys.
