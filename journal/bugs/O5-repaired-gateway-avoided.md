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
that no robot uses. Lowering the failing loss ratio from 6% to 4% did not empty a gateway with 6% loss in 5 s, and was
undone. That, and the verdicts for driven robots and sparse senders, remain open.

## Test

`LeavesFailingLogForGatewayWhoseApplicationHasReturned` and `RepairedGatewayRegainsRobotsDespiteChannelThatNobodyReads`.

## Cost

A robot that flees one fault may try a gateway with another fault every 15 s.
