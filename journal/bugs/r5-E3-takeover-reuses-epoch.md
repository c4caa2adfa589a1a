# The takeover of an observed robot reused an epoch

## Found by

A model that tested the takeover, and one that checked recorded histories.

## Symptom

A daemon drove two observed robots in turn. A UDP application saw its epoch decrease, and got datagrams of an epoch after that epoch's reset. Local clients got no new epoch.

## Cause

`RobotClient` allocated an epoch only for a robot without one. The UDP channels, which follow the driven robot, were given the observation's epoch again at each switch.

## Fix

Each takeover starts an epoch, above all earlier ones of the daemon. That of an observation ends as in a planned move: `Connected` first, and then a `Reset` with `is_planned_move`.
That of an earlier takeover ends first, with an ordinary `Reset`, and its open outcomes follow in the new epoch. The first version marked it as planned too, which hid the hole between the two leases.

| Option | Why not |
| --- | --- |
| Separate epochs for the UDP channels | Clients and pages would still get none, and two applications of one daemon would disagree |
| An ordinary `Reset`, and then `Connected` | A client discards the datagrams that it has queued at such a `Reset`, so an observation would lose some at each switch. It also makes the open outcomes `unknown` |

## Test

`OperatorStationTest.EachTakeoverOfConnectedRobotStartsGreaterEpoch`, `UplinkWriterTest` and `test_each_takeover_of_an_observed_robot_has_a_new_epoch`.
