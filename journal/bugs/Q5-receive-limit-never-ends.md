# Q5: a gateway's receive limit outlasts its overload

## Found by

The operator search, as `no recovery` (seeds 3239 and 12199).

## Symptom

After 0.4 s of overload, a gateway with few robots kept refusing up to two thirds of their datagrams for the rest of the run.

## Cause

A share that only thins the feedback was four times the greatest rate, scaled to the latest sample of 50 ms. A throttled robot sends in bursts, so
some samples were empty. Each of them cut the share to 50 datagrams/s, which throttled the robot again.

## Fix

That rate is never scaled below the smoothed one.

## Test

`GatewayOverloadTest.LimitOfOnlyRobotEndsAfterBriefOverload`

## Cost

None measured.
