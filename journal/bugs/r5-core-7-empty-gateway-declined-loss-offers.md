# Robots stayed with 2% of loss beside an empty gateway

## Found by

A model that tested the core with real daemons.

## Symptom

Eight robots stayed at a gateway that lost 2%, because the only other one had never had a robot.

## Cause

A gateway without a measurement took a robot on trial only from a stated loss of 4%.

## Attempt

The bug is open. A trial from a stated 1.2% emptied the lossy gateway within 12 s if there was one other. The old gateway cannot tell a trial from any other departure, so it reported a loss below 4%
as its own failure only once two robots, and a tenth of the rest, had left.

A model that tested fleets of real daemons then gave every robot's own modems 2% of loss, beside three empty gateways (fleet-2). Each took a robot, driven ones too, up to 100 ms farther and for over 40 s.
The healthy gateway counted these trials as its evacuation, and reported a failure for about a minute. That is worse than 2% of loss, so the change was reverted.

A fix needs the accepting gateway to state that it took the robot on trial, so that the old one permits one trial per episode and does not count it.

A gateway that has lost its robots also keeps its last estimate. An expiry was not built, because a lasting common loss would then repeat the trials for ever.

## Test

`EmptyGatewayTest`, with three empty gateways: an expected failure for this bug, and `CommonLossMovesNoRobotAndIsNoFailure`, which failed with the attempt.
