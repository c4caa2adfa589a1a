# W15: an epoch decreases after a robot loses its disk and clock

## Found by

A model that read the epoch store, and one that ran random faults with clock steps and old disks.

## Symptom

The robot's epoch decreased or repeated at a gateway that had not stored the previous one, so applications got sequence 0 after 240.

## Cause

Without its file and its clock, the robot learned only the highest epoch that one gateway had stored.

## Fix

Epochs follow the wall clock, so a gateway's clock bounds those of all gateways. A process marks its epochs as unverified until a
gateway has answered one. A gateway rejects such an epoch as stale if it is over 500 ms behind its clock, and returns the clock.

A model that tested this gave one gateway a clock 60 s ahead. A robot with a correct clock then used a lower epoch at the next gateway, if its directory was
read-only, or if it was killed before the new reservation was written. A raised epoch now waits for that write, and a robot that cannot write keeps its own
clock unless that is evidently wrong.

If a clock was ahead, no clock bounds the epochs. The robot restarted at its usual first gateway, which raised it to 1,000,001, although it had since used
1,000,053 at another one. A gateway whose stored epoch is ahead of its clock now adds a margin, the lesser of that lead and 2^20. A constant margin would turn
a lead of a second into 17 minutes.

## No rule covers every wrong clock

An epoch can still decrease if a clock was ahead, which [no protocol can prevent](../epoch-order-without-coordinator.md).

## Test

`ClockEpochTest` in `tests/endpoint/epoch_test.cpp`, `RaisedEpochWaitsUntilItIsReserved`, and `EpochStoreTest`.

## Cost

One more round trip and handshake for a process whose first Request arrives over 500 ms after its start. A gateway whose clock is ahead now
passes that lead on to the robots that start there, which matters only if they lose their disk before the time has passed. Each such loss at most doubles the remaining lead.
