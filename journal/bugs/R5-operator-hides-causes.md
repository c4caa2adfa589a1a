# R5: the operator hides its robot and its own network

## Found by

Models that tested adoption and field deployments.

## Symptom

The status named neither the robot nor its modems. Every local network fault was reported as "no gateway accepted a connection".

## Cause

No message had the robot's paths, and the takeover logic did not see the driver's faults.

## Fix

The robot's status carries a `LinkQuality` twice a second, and at once when a path fails. The error includes the endpoint's network fault.

## Test

`test_link_quality_and_status_show_a_dead_modem`, `test_failed_takeover_names_fault_of_local_network`.

## Cost

Two longer statuses per second, while someone subscribes.
