# W1: a planned reset hides the loss of the old connection's last datagrams

## Found by

A model that checked recorded histories.

## Symptom

A draining gateway lost its downlink briefly, and then exited at a second signal. In 2 of 10 runs a few lost datagrams were in no `Gap`, and the `Reset` had `is_planned_move`.
Through a proxy with a random outage, 3 of 150 runs did so, and none after the fix. On the cores, 10 of 3,000 drains with a random outage did so, also without the second signal. An earlier sweep had missed it, because its outage ended with the exit.

## Cause

1. The notice that names the last datagram cleared the move as complete, but only the probes behind it made the receiver expect that datagram. The notice is retransmitted and
   the probes are not, so a reset could come in between. The gateway had the same error for the uplink.
2. A robot with no pending outcome closed the old connection as soon as it had switched, without the notice. That takes 50 ms of an outage, which is no silence yet.

## Fix

A session that ends reports a gap up to the named datagram. The close of a move waits for the notice, until the gateway is silent or for 1 s. None of the 3,000 drains hides a loss now.

## Test

`InterruptedMoveTest`

## Cost

If the old gateway still relays for an operator that never switches, the planned `Reset` comes up to 1 s later. Traffic does not wait for it.
