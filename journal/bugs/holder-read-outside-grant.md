# A holder read a robot outside its narrowed grant

## Found by

A model that recorded histories with grants.

## Symptom

If the robot was away from a gateway when that accepted a narrower grant, and returned within 3 s, the holder got 39 to 55 of its datagrams, in 3 of 3 trials.

## Cause

A renewal cancelled the subscriptions that the operator's leg had listed, through the directory. The directory had no worker for the absent robot, but its leg still had the request.
The list also missed a robot that the operator had just stopped observing, and a full queue would have lost a cancellation.

## Fix

The operator's leg has the current grant, so it checks each batch, status and command as it passes. The list and the cancellations are deleted. A stale subscription sends nothing, and expires.

## Test

`RelayGrantTest.NothingLeavesForRobotOutsideGrantWhateverIsStillSubscribed`.

## Cost

For the holder of a grant, a few lookups and a match of its patterns per batch. That was not measured. An enrolled operator has none.
