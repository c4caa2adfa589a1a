# Counters and flags were wrong

## Found by

A model that tested the status, the metrics and the alerts.

## Symptom

`commands_sent_total` lacked 3.6 s of each connection. A closed port, a viewer in a container and a slow operator counted
as uplink misses. The shared-bottleneck flag was clear in 73 to 81% of the samples under bulk flows. A gateway without
downlink traffic logged 6 to 16 of 32 short outages.

## Cause

The daemon summed differences of samples, and lost the first and the last. `missed` included all that happened after the
arrival. The flag needed changes of the delay within 3 s. An outage was noticed only by a missing acknowledgement.

## Fix

- The session table keeps the robots' totals, with a last sample at each connection's end.
- The metric counts gaps, and `datagrams_arrived_total` is the alert's denominator. An unknown outcome of a relay's second leg
  is no miss of the first. The status counts unread channels as arrivals.
- The flag holds while the queue persists, for up to 60 s.
- A silence of 200 ms that ends with at least 3 missing packet numbers is logged as an outage.

## Test

`tests/e2e/test_monitoring_faults.py`, `HealthReportTest`, `QueueCorrelatorTest.SharingHoldsWhileQueueStandsAndEndsWithIt`
and `StatusTest.SlightLossOfUnwatchedCameraIsNoFault`.

## Cost

A chance correlation of two congested paths also holds for 60 s.
