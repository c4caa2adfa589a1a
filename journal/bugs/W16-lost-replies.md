# W16: no alert for a gateway whose replies are lost

## Found by

A model that tested the alerts.

## Symptom

If every robot had a weight above 1, `MpdgramGatewayUnreachable` stayed silent for a gateway that received packets but could not send them.

## Cause

No such robot moves for balance, so the alert relied on `list_queries_total`. That counted received queries, which prove only one direction.

## Fix

A query states whether the robot received that gateway's previous answer, and only such queries count. Excluding only those that follow a
missing answer would not do: each restart in the fleet would count once.

## Test

`GatewayWhoseRepliesAreLostCountsNoListQuery` and `UnusedGatewayCountsListQueryEveryFiveMinutes` for the counter, and
`test_list_queries_decide_reachability_if_no_robot_moves_for_balance` for the rule.

## Cost

A robot repeats its first periodic query of a gateway, and the first after a missing answer. After replies cease, the alert takes up to 18 minutes.
