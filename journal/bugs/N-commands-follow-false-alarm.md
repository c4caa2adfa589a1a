# Commands follow a false alarm to the standby

## Found by

A model that repaired planned moves, with 15% loss on the robot's uplink.

## Symptom

Now and then about 150 ms of commands were `unknown`, although their direction lost nothing.

## Cause

Lost feedback makes the robot suspect its gateway and tell the standby. The operator follows that notice after a silence of two intervals, which two consecutive losses cause. The robot stayed, and the commands expired at the standby.

## Failed attempt

While the stream had over 2.5 gaps per 100 datagrams and the old gateway answered the operator, the silence had to last eight intervals.
Of 148,000 simulated commands, none was lost instead of 327 with an uplink of 5 datagrams/s, and none instead of 20 with 50/s.

That delayed real failovers. A model that tested the change cut a robot with 5% loss off its gateway: commands stopped for over 200 ms
in 27 of 30 failovers instead of 7. The gateway's drops for a full operator's link counted as gaps too: 16 of 16 instead of 5.
The change is reverted, and the bug is open.

## Test

`LossyUplinkTest.CommandsFollowNoFalseAlarmToStandby` is expected to fail.
