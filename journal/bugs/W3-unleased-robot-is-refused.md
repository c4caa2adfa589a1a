# A gateway refused datagrams for a robot without a lease

## Found by

A model that tested [an earlier fix](W3-before-first-status.md).

## Symptom

A driven robot restarted without its record of the lease, at another gateway. That refused its applications' datagrams as `not_lease_holder` for 500 ms, also on a newly exempt channel.

## Cause

The gateway took the former operator's renewals for a planned move, and believed their statement that the robot has no exempt channel.

## Fix

An operator that has not heard the robot for 400 ms no longer states that.

A robot that returned sooner was still refused. But its phase notice has a downlink hold only in a planned move, so the gateway now assumes none after a notice without one.
On real processes, five such restarts each had 55 to 74 refusals before, and none after.
The distance between the epochs was rejected as a sign of a restart: the handshakes of false alarms also consume epochs.

## Test

`TakeoverClientTest.DoesNotRuleOutExemptChannelsOfSilentRobot`, `RelayTest.OpensChannelsOfRobotThatRestartsWithoutLeaseRecord`, `DrainTest.OnlyPlannedMoveAnnouncesPreviousDownlink`

## Cost

If a datagram overtakes the notice, the refusals last until the notice arrives. If a leased robot's first status is lost in a failover, the robot discards the
applications' datagrams until the next one, so they are `unknown` instead of refused.
