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

## What stays open

The onset of a flood can stall an application with a large buffer for all robots. With a flood of 20,000 per second and an application that reads
10,000 on a whole core, the other robots got 99.8 to 100% over the next 6 s. They got 100% if the application had half a core, and 82 and 91% with a third.
Robots that started 5 s later then got 100%. Linux shows no read until a whole backlog is read, so such an application looks like one that has paused,
whose large buffer the daemon must fill (`ConsumerShareTest.OnsetOfFloodDoesNotStopOthers`).
Without the exemption for a backlog that grows eightfold between two reads, that test lost 478 of 10,000 instead of 2,953. That still fails, and
would limit a busy robot after every pause of its application, so it was not kept.

A second attempt ([patch](../patches/backlog-limit.patch)) limited each robot's backlog to what had recently been read of it, plus 256 datagrams. With an application that
reads about 3,600 per second, the other robots then got 98.5 to 100% instead of 70 to 99%. It was undone, because a model that tested it found losses without
any flood. An application that reads every 50 ms lost 149 to 209 of a burst of 960, and after one pause of 120 ms, 7,705 to 9,282 of 12,000 instead of about 200.
