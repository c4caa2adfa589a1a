# The gateway's own notices starved the lease requests

## Found by
A model that checked a cluster's history, after the fixes of A6 and W1.

## Symptom
With more `high` commands than the robot's link carries, leases of working operators expired, and 11 of 12 supervisors gave up.
Of 1,000 `normal` commands per second on 1 Mbit/s, 3 to 8% arrived.

## Cause
Each refused command became a `high` `RelayedGap` on the subchannel of the lease requests. The notices filled the link, and made that
subchannel non-sparse. `RelayedLoss` had the same subchannel, and one message per dropped batch.

## Fix
A gateway sends 10 `RelayedGap` per second and robot, in bursts of up to 4. The robot derives the other gaps from the commands' numbers.
Both notices have their own subchannel. No lease expires, all supervisors take over, and 34% of those commands arrive.

## Test
`RelayTest.LimitsGapNoticesAndSeparatesNoticesFromLeaseMessages`, `TakeoverScenarioTest.SupervisorTakesRobotWhoseDownlinkIsFullOfCommands`

## Cost
Under overload, a gap may follow the next command by up to 100 ms instead of preceding it.
