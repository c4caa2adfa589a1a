# Three alerts depended on state that a gateway lost or kept too long

## Found by

A model that tested the operator's tools.

## Symptom

Each in 2 of 2 runs:

1. `RobotsLost` fired for robots that had closed their connections 2 s before a rolling restart, or during a gap of 75 s in the scrapes.
2. `GatewayCannotDeliver` ended 20 to 30 minutes after a rolling restart, although no local client read the channel on any gateway.
3. `GatewayCannotDeliver` for `log` kept firing after the disk was repaired, because no robot returned.

## Cause

1. The rule takes each disappearance without a close for a loss, and a gateway kept a close for one minute, in memory.
2. The alert held itself only for an expected service, and a restarted gateway expects no client.
3. A service that no robot uses keeps its state.

## Fix

1. `CloseHistory` keeps the closes of the rule's whole window, in `robot-closes`. Exempting the robots of a restarted gateway in the rule
   was rejected, because it would miss robots that cannot return after a wrong change of the gateways' settings.
2. The record `service:mpdgram_alerted` remembers the expectation for as long as the alert fires.
3. While no robot uses the log, its metric is 1 unless a log writer has an error or a delay.

## Test

`test_close_of_robot_is_exported_after_restart_of_gateway`, `test_failing_service_keeps_firing_after_restart_of_gateways` and
`test_repaired_log_works_without_robots`.

## Cost

A gateway has one more thread and file, which it writes at most once per second while robots close. A crash loses the closes of the last second.
The third fix concerns only the metric: for migration offers, a repaired log still counts as working only after a robot has tried it.
