# O6: a working link carries nothing

## Found by

A model that tested deployment on Linux networking.

## Symptom

A path carried nothing with a deprecated or unique local IPv6 address, a labelled IPv4 address, or a routing rule by
port.

## Cause

The kernel, or the order of the addresses, chose the IPv6 source. `getifaddrs` reports a label instead of the device.
The route query had no protocol or port.

## Fix

A path chooses among its own device's IPv6 addresses, by scope and then by deprecation, and tries the next one with its
second new port. Interfaces come from netlink, by index. The route query has the protocol and the ports.

## Test

In `tests/e2e/test_path_recovery.py`: `test_path_uses_labelled_address`, `test_path_uses_route_in_port_selected_table`
and both `test_ipv6_path_*`.

## Cost

None measured.
