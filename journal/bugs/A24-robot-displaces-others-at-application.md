# One robot displaced the others at a UDP application

## Found by

A model that tested crashes, hangs and growth of the daemons.

## Symptom

One robot sent twice what an application could read, and 42% of 20 other robots' datagrams were delivered. One message
of 65,520 bytes per second made all outcomes of a `trust_network` channel `unknown`.

## Cause

A full or lagging socket stopped all robots alike. The local `EMSGSIZE` in the error queue was taken for an ICMP error
of the destination.

## Fix

- Only an error of ICMP origin counts.
- A robot with more unread data than the mean may fill three quarters of the buffer. Once the application reads and
  still falls behind, that robot gets a window, which grows with each prompt read and shrinks with each slow one.
- The first version set the window only when the backlog was as old as the stall timeout, and the others got 96.8%.
  Setting it when a backlog grows between two reads gave 98.2%: a robot that flooded before any other had sent was
  exempt. Now it is not.
- Rejected: exempting the other robots from the stall, which makes their datagrams late instead of lost.

## Test

`ConsumerShareTest.FloodingRobotDoesNotDelayOthers`, `SharedBufferTest.FloodingRobotLeavesSpaceForOthers`, and
`test_oversized_message_does_not_affect_other_outcomes`.

## Cost

On a gateway with several robots, a single burst can use only three quarters of the application's buffer.
