# Alerts missed two faults, and invented two

## Found by

A model that tested the operator's tools with a real Prometheus.

## Symptom

1. With 15% of a driver's commands lost on its own leg, no alert fired, or `UplinkMisses` did.
2. After a restart of the gateways, robots with a dead modem were `ok`, and `CarrierOutage` ended.
3. `CarrierOutage` fired after a path was renamed.
4. `RobotsLost` fired after robots were renamed and the gateways restarted.
5. The status showed only the first invalid file.

## Cause

1. A gateway counted its operators' datagrams and gaps as uplink.
2. and 3. A robot did not name the paths that cannot join, so the rules inferred them from the past hour.
4. Which robots had been at a gateway was known only to its process.
5. `maintain_files` returned the first error.

## Fix

1. While an operator's commands take a gateway, its gaps and refusals count as lost and refused commands, and what it misses as uplink misses. Its other connections count for nothing, or one lost request would be 100% of an idle gateway's commands.
2. and 3. The Health Report has a new field with those names, which 0.5.0 skips. The rules infer only the vanished interfaces of a pattern that the robot still has.
   A tab precedes the name of a `link_down` path. It counts in `robot_path_usable`, but makes the robot `degraded` only if this connection has used it, as in 0.5.0. Without that mark, a model that tested the fleet saw every robot away from its Wi-Fi as `degraded`.
   Omitting such paths was not built: a modem without an address looks the same, and `CarrierOutage` would miss it. The rules exclude Wi-Fi by name.
4. `robot-departures` keeps the robots of the past hour, for `robot_revoked`.
5. A gateway and a console join the errors of their files.

## Test

`test_commands_lost_on_operators_leg_are_no_uplink_misses`, `test_gateway_shows_path_that_failed_before_the_connection`, `test_renamed_path_is_no_outage`,
`test_robot_that_a_restart_revokes_is_exported` and `test_status_names_every_invalid_file`.

## Cost

The names of a report have 96 bytes in all. A robot of 0.5.0 sends none, so its failed path is unknown after it reconnects.
A robot whose modem was `link_down` before its connection began is `ok` at the gateway. Only the metric, the alerts and its own status show that path.
