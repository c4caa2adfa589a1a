# Frames of `low` made `normal` traffic get would-block on an overloaded hop

## Found by

A model that changed the sender.

## Symptom

With 12 robots on a hop that carried 42% of their video, only 91% of the sensor data was on time, against TIME-7. With frames of 15 datagrams it was 65%.

## Cause

A frame that starts within the bound on the bytes in flight may exceed it. `normal` had only three packets more room than `low`, which is less than a frame.

## Fix

Higher priorities get their room above the bytes in flight that the latest `low` packet left. Simulated, 20 paired seeds, change in points on time:

| Rule | Sensor data | Control, hop at an eighth of the load | Control beside 100 kB messages | All, after a dip | Control, full backhaul |
| --- | --- | --- | --- | --- | --- |
| For 150 ms after `low` | +7.6 | -2.5 | -0.9 | -0.4 | 0 |
| For about a round trip | +7.6 | -1.1 | -0.1 | -0.3 | -0.2† |
| For 150 ms, below 60 ms of queue | +7.6 | -0.2 | -0.1 | 0 | -0.2† |
| **The same, but the bound for a full bottleneck stays** (other seeds) | +7.3 | -0.1 | -0.3 | 0 | 0 |

† These builds also had the first rule for [grant requests](C9-grant-requests-pass-for-queue.md). The standard error of the second and third columns is 0.2 to 0.8.

The rule does not apply behind a short buffer: with it, one of the 20 seeds of `RobotsThatStartOnFullBufferTransmitOnlyWhatArrives` had 97.94% for 98.
Sensor data keeps about 97% there, and 73% beside frames of 15 datagrams.

Otherwise, with frames of 15 datagrams, 95 to 98.5% of the sensor data is now on time, so that case stays open.

## Test

`SharedHopTest.FramesOfLowPriorityLeaveRoomForNormalPriority`. `OpenSenderIssueTest.LargeFramesOfLowPriorityLeaveRoomForNormalPriority` is expected to fail.

## Cost

Video yields what the sensor data gains. With frames of 15 datagrams, the total also falls from 52.0 to 50.4%.
