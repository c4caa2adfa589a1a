# A flow with a long lifetime was lost on a slow primary beside a good standby

## Found by

A model that checked the promises on real daemons.

## Symptom

After the primary's delay rose to 200 ms, 0.1% of a flow with a lifetime of 500 ms arrived. Lease messages have that lifetime, so leases expired, and no takeover could start. 0.3.0 is the same.

## Cause

The primary met that lifetime, so the standby was removed first. Control took the standby and overtook the flow, which the receiver then discarded.

## Fix

The standby stays usable while all other paths are too slow for 150 ms and for a recent short lifetime. Simulated, the flow has 100%. That left two cases:

- Control leaves a path from 135 ms, so with a delay just below 150 ms, 41 to 92% of the flow arrived. The rule now has the same margin, which gives 100%, or 94% with 25 ms of jitter.
- Before a takeover, no short lifetime flows towards the robot. Lease requests stayed on the primary, and the operator found the paths too slow. A takeover's `high` traffic
  now needs no such flow. On real daemons, all 12 robots of the testing model's script have 100% (one run).

## Test

`PathFailoverTest.LongLifetimeFollowsControlFromSlowPrimaryToStandby`, `LongLifetimeFollowsControlFromBarelyAdequatePrimaryToStandby` and `TakeoverLeavesSlowPrimaryWithoutTrafficOfShortLifetime`.

## Cost

The standby carries that flow for as long as the primary is slow.
