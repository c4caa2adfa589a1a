# A lease that expired while the robot's daemon was down never ended in its log

## Found by

A model that tested the operator's tools.

## Symptom

The operator was killed, and the robot's daemon was stopped for 4 s. The robot's log and standard error had `acquired`, and no end of the lease.

## Cause

The next process restored an expired grant. Its view had no holder, so it saw no change.

## Fix

The stored grant says whether its process still saw the lease as held. A process that finds such a grant expired records the expiry.
A grant that is no longer held stays so, although its stored expiry is rounded up by up to 250 ms.

The same model noted that each gateway of a takeover, and a restarted robot, list the lease as `acquired` again. That stays, because `events` must be right with one log alone.

## Test

`LeaseServerTest.ReportsExpiryWhileNoProcessRanOnce` and `LeaseTest.NextProcessDoesNotReviveLeaseWithinRoundingOfExpiry`.

## Cost

One byte in the lease record. The record has the time of the restart, not of the expiry.
