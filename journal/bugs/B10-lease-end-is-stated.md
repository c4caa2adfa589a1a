# B10, B3: the lease's end and a restart's first command were inferred from clocks

## Found by

Models that reviewed the design and checked recorded histories.

## Symptom

After [the first fix](expiry-recorded-as-release.md), a gateway or an operator still logged `expired` when it had only missed statuses, or when a release
was followed at once by the next grant, and `preempted` when a supervisor followed an expiry. [The fix for restarts](W6-restarted-robot-denies-commands.md) held only
while the estimate of a request's send time was right. The lease record of release 0.4.0 no longer loaded, because a byte had been added.

## Fix

`Lease` counts its ends, and each status has the count and the latest reason. The term cannot serve, because a renewal after an expiry keeps it. `LeaseView` logs a reason only
if the count has risen by one in the same instance, and otherwise `ended`. Its timer still ends the lease locally, and logs nothing. The robot sends its status for 300 ms after an expiry, and
a gateway keeps the robot's leg until it has the reason: without that, the first version never logged an expiry there.

A restarted robot takes the start of its commands from the first request that names its instance.

## Test

`LeaseEndTest`, `CommandGapTest.LogsNoGapForCommandsThatPreviousProcessMayHaveGot`, `RobotIdentityTest.GrantMemoryReadsRecordOfRelease040`

## Cost

Four bytes per status after the first end. Commands that are lost before the operator has seen the new process stay `indeterminate`, unless a gateway's log decides.
