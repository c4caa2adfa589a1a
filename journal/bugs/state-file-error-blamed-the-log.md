# An unsaved state file was reported as a failure of the log

## Symptom

With an unwritable `robot-epochs`, the status said "cannot write the log, so outcomes are unknown", and `DiskFailing` fired, although every outcome was right.

## Cause

`Statistics` had one string for disk errors, so the epochs, the robot's reservation, its learned gateways and the packet capture all used `log_error`.

## Fix

They use the new `state_error`, with their own status line, metric and alert.

## Test

`test_status_and_alerts_show_zones_and_unsaved_epochs`.
