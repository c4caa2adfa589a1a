# O8: settings pass `--check` and cannot start, and an unreadable state file prevents a start

## Found by

Models that tested membership and storage.

## Symptom

Seven settings passed `--check`, and the daemon then exited 1. A gateway with an unreadable `robot-epochs` exited.

## Cause

Those faults were found only when sockets and endpoints were opened. The read error was returned instead of reported.

## Fix

`config_checks.cpp` rejects repeated local ports, unset and invalid keys, a state directory that is a file, an invalid
IPv4 address, and an operator's `bind` port with several gateways. The unreadable file is a warning.

## Test

`ConfigTest.RejectsSettingsThatWorkOnNoHost` and `EpochHistoryTest.GatewayStartsWithUnreadableFile`.

## Cost

None.
