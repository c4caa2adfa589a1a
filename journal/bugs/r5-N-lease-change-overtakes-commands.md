# A `LeaseChange` overtook the previous holder's commands

## Found by

A model that tested the clients.

## Symptom

A robot's application with a backlog got the `LeaseChange` that named a supervisor, and then six more commands of the preempted operator. It took them for the supervisor's.

## Cause

A client has separate queues for datagrams and events, and ordered only a `Reset` against the datagrams.

## Fix

On a robot, a `LeaseChange` waits for the datagrams before it, as a planned move's `Reset` does. Discarding them instead was rejected, because a client cannot
tell a command from the stop before a release or from an exempt channel's emergency stop.

A model that tested this found the mirror image: a loop that empties `receive` got the next holder's commands before the event. `receive` now returns nothing once at that point.
Refusing until the event is polled would starve an application that ignores events.

## Test

`ClientStateTest.RobotsLeaseChangeFollowsCommandsOfPreviousHolder`.

## Cost

An application that leaves datagrams unread gets the event up to their lifetime later.
