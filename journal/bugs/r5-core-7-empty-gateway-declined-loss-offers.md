# Robots stayed with 2% of loss beside an empty gateway

## Found by

A model that tested the core with real daemons.

## Symptom

Eight robots stayed at a gateway that lost 2%, because the only other one had never had a robot.

## Cause

A gateway without a measurement took a robot on trial only from a stated loss of 4%.

## Fix

It does so from a stated 1.2%, which a loss of 2% reaches. The others follow once that robot's datagrams show a clearly lower loss.

The loss may be the carriers', and the old gateway cannot tell a trial from any other departure. So it reports a loss below 4% as its own failure only once two robots, and a tenth of the rest, have left.
A common loss still costs one trial per gateway that has never had a robot, after which the old gateway accepts only trials for up to a minute.

A gateway that has lost its robots keeps its last estimate. An expiry was not built, because a lasting common loss would then repeat those trials for ever.

## Test

`EmptyGatewayTest`.
