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

## The onset of a flood

The onset of a flood could still stall an application with a large buffer for all robots. With a flood of 20,000 per second and an application that reads
10,000 on a whole core, the other robots got 99.8 to 100% over the next 6 s. They got 100% if the application had half a core, and 82 and 91% with a third.
Robots that started 5 s later then got 100%. Linux shows no read until a whole backlog is read, so such an application looks like one that has paused,
whose large buffer the daemon must fill (`ConsumerShareTest.OnsetOfFloodDoesNotStopOthers`).
Without the exemption for a backlog that grows eightfold between two reads, that test lost 478 of 10,000 instead of 2,953. That still fails, and
would limit a busy robot after every pause of its application, so it was not kept.

Each batch of such an application is larger than the previous one by the ratio of the rates, so the limit must hold before the overload shows. A robot's
backlog is now limited to what was read of it in the last two stall timeouts, which covers a pause, plus a burst. The burst is 256 datagrams, or what the
application was seen to read in 100 ms. The limit applies to an application that reads promptly, or whose latest read left twice as much as it took.

| Step | Loss of the other robot in a model of the test, ms |
| --- | --- |
| Before | 2,945 |
| The limit | 154 to 389. It ended with the next read, and the other robot then had the most unread and got a window |
| It lasts until the application catches up, and the robots behind a flood get no window | 0 |

With real processes, the limit first did nothing: it needed a second flow, and the flood began before any other. With an application that reads about 3,600
per second, the other robots now got 100% three times (before: 70, 70 and 96%), and 98.5 to 100% if the flood began later (88 to 99%).
In the model, readers that poll or pause for 80 ms, and bursts of 1,000 datagrams to a fast reader, lose no more than before.

Tests: `ConsumerShareTest.OnsetOfFloodDoesNotStopOthers` and `ConsumerShareTest.BusyRobotLosesNothingInPausesOfApplication`. The cost: a robot's first
burst of over 256 datagrams loses its excess if the application pauses just then.

## What stays open

An application that reads 1,000 datagrams per second needs 256 ms for that burst, and the others lose about 0.2 s. At 300 per second, they lose 1 to 4 s
(`ConsumerShareTest.OnsetOfFloodDoesNotStopOthersAtVerySlowApplication`). A smaller burst would drop parts of frames.
