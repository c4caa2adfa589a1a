# O5: robots avoid a repaired gateway

## Found by

A model that tested membership.

## Symptom

A gateway whose application had returned declined a robot that fled another fault. One robot on an unread channel kept a
repaired gateway empty.

## Cause

Only a move for balance could clear a suspect service, and any bad service postponed the one trial time.

## Fix

Each service has its own trial time. An offer for a fault ignores a suspect service that is ready again, and may try one
that no robot uses.

A gateway with only driven robots relied on readiness, which needed an empty socket, so an application that polls was never ready. A recent read now
counts too. A robot that sends rarely kept a channel working for up to 10 s after its application had exited, so the end of readiness now overrides that.

An average over 2.5 s never quite reaches a threshold that equals the loss. Lowering the threshold from 6% to 4% did not empty a gateway with 6% loss in 5 s.
A faster average per robot, with a threshold on the robots' mean, does. Simulated with 12 robots at 100 datagrams per second and two gateways, the last robot
left after 3.6 s on average, and after over 5 s in 7 of 150 seeds (at most 5.3 s). At 25 datagrams per second that rule moved robots for a common loss of 3.5% in 6 of 60
runs of 2 minutes, and at 50 in 2 of 60. It therefore applies from 75. [Sparser robots](O5-sparse-senders.md) needed more.

## Test

`LeavesFailingLogForGatewayWhoseApplicationHasReturned` and `RepairedGatewayRegainsRobotsDespiteChannelThatNobodyReads`.
`ApplicationThatPollsIsReadyForEveryWorkerUntilItStops`, `SparseSenderTest` and `GatewayWithSixPercentLossLosesItsRobotsWithinFiveSeconds`.

## Cost

A robot that flees one fault may try a gateway with another fault every 15 s.
