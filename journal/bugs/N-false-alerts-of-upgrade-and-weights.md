# An upgrade and a rolling restart fired critical alerts

## Found by

A model that tested the operator's tools.

## Symptom

1. During the documented upgrade from 0.3.0, whose package replaces `alerts.yml`, `FleetOffline` fired while 7,224 of 7,224 datagrams arrived.
   `GatewayUnreachable` then fired for the emptied old gateways. No alert saw the faults of robots of 0.3.0.
2. After a rolling restart, six robots of weight 2 were on one of three healthy gateways, and `GatewayUnreachable` fired until the end of the run.

## Cause

1. The rules needed metrics that 0.3.0 lacks, and expected robots to move to a gateway of another wire version.
2. The rule expected every robot without a lease to move for balance. Only those of weight 1 do.

## Fix

The rules derive the missing series from those of 0.3.0. `mpdgram_info` has the wire version, and `GatewayUnreachable` counts only robots of the gateway's own.
The release number would have hidden a gateway that a compatible upgrade makes unreachable.

`mpdgram_robot_weight` excludes robots that do not move. That alone would never report an unreachable gateway in a fleet of such robots. So the alert also fires
if `mpdgram_list_queries_total` is constant for 10 minutes, because every robot queries every gateway within 5.

## Test

In `tests/e2e/test_alert_rules.py`, the eight cases with `list_queries`, `wire_version` or `previous_release` in their names fail without the fix.
`test_gateway_exports_inputs_of_unreachability_alert` and `FailoverTest.UnusedGatewayCountsListQueryEveryFiveMinutes` check the metrics.

## Cost

One more recorded series per robot. Without robots of weight 1, the alert takes up to 13 minutes instead of 3. A gateway of 0.3.0 exports no
weight, so the second symptom remains possible among those gateways until they are upgraded.

## Open

A model that tested the fix dropped only the replies of an empty gateway, with every robot's weight above 1. Their repeated queries keep the
counter rising, so no alert fires. A query is stateless, so the gateway cannot know that its answer arrived; the robot would have to mark its
repeats. That was not attempted. `test_gateway_that_only_receives_is_unreachable` is expected to fail.
