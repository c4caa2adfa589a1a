# Alerts fired without their fault, and one ended during it

## Found by

A model that tested the status, the metrics and the alerts.

## Symptom

Alerts fired for unwatched cameras, containers after a takeover, renamed modems, a past loss burst, robots that were
switched off after a failover, and handovers without loss. `GatewayCannotDeliver` ended after 30 minutes of a common fault.

## Cause

Evidence outlived its subject: a service's state without users, a path's old name, a loss score that falls per packet, an old
gateway's last health, and a loss hint that a delivery had refuted. Confirmed lease requests counted as deliveries.

## Fix

- A service is known to work only while it is used or ready. A failure still outlasts its users, because robots leave a
  faulty gateway, but fires only for a service that is used or expected. The alert of an expected service holds itself.
- A past path name counts only while its pattern has fewer working paths than before.
- The status `lossy` ends 10 s after the last loss. The scheduler's memory is unchanged.
- `commands_lost_total` comes from the robots' reports. Hints without a later confirmation were rejected as its source, because
  an application in a container confirms nothing.
- Only the applications' outcomes count for `stopped_confirming_peers`.

## Test

`tests/e2e/test_alert_rules.py`, `LossyPathTest`, `HealthReportTest` and `StatusTest.ConfirmedControlMessagesAreNoDeliveries`.

## Cost

`commands_lost_total` lacks the last second of a connection. An avoided path with slight loss has so few packets that its
status can alternate.
