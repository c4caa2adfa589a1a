# Outages looked healthy, or fired no alert

## Found by

A model that tested the status, the metrics and the alerts.

## Symptom

With an uplink delay of 400 ms, 0 of 28,500 datagrams arrived, and the gateway showed `ok, 0.0% missed` for 160 s. No
alert fired for an unreachable gateway, the robots of a crashed one, a carrier behind a `device` pattern, an emptied
robots file, or a full disk without robots. A stalled viewer left its takeover `ok`.

## Cause

A gateway judged only its own sending direction, and never learned of a robot's refusals. The rules needed a sample
that the fault itself removes: a health of 0, an enrolled robot, a new commit, or one path name on several robots.
Only the robot counted the datagrams that no application took.

## Fix

- A robot sends a Health Report with its refusals, its missed commands, and its slow or lossy uplinks.
- The rules start from what must be present. A robot that was online is lost unless it has closed its connection since.
  A gateway that answers scrapes needs robots, and `log_failing` is a state. Paths are also grouped by their configured name.
- The operator counts unconsumed datagrams as the robot does.
- A reconnect after a timeout is a cause for 5 to 10 s, because the new connection's counters lack the outage.
- A takeover's channel 255 is no service. It had the bit of channel 23, and hid a failure of that channel's application.

Measuring the uplink at the gateway was rejected: a robot that refuses everything sends nothing to measure.

## Test

`HealthReportTest` and `LossyPathTest`, `tests/e2e/test_alert_rules.py`, `tests/e2e/test_monitoring_faults.py`, and
`test_stalled_viewer_is_reported_by_every_daemon`.

## Cost

A connection with losses or refusals carries one more control message and its confirmation per second. One more
series per robot, and about 9 more recorded ones. The new rules need the new metrics.
