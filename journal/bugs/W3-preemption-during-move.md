# W3: a preemption during a planned move loses the supervisor's commands

## Found by

A model that tested the takeover.

## Symptom

6 of 112 preemptions during a drain lost 1 to 4 accepted commands.

## Cause

The old gateway ends its downlink once the lease's holder has switched. A supervisor's commands begin before its grant, and the old gateway learns
of no grant after the robot has left. So it did not wait for a supervisor that was farther away than the operator.

## Fix

The robot starts no planned move between a supervisor's first query and its first renewal. A supervisor that begins later hears the robot through the new gateway
before it sends a command. The preemption itself never waits. Letting the old gateway wait for every supervisor was rejected: it would also need their grants and barriers.

Runs with a loss, of simulated preemptions near a drain: 3 of 200 before, 0 of 1,600 after.

## Test

`PreemptionTest.PlannedMoveLosesNoCommandOfSupervisor`

## Cost

Such a move starts a few round trips later, and at most 3 s.
