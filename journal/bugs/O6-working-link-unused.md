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

A model that tested this added a second IPv6 address to a working device. It replaced the one in use, even against the route's `src`, and
cost 4.4 s if the carrier rejected it. The route's `src` now comes first, a socket keeps its address, and a new port tries a better one beside it. A path
with a fixed port never tried another address, and now does.

The MTU was clamped to 576. The prober's base size now falls to that of the smallest fragment, on evidence, so other searches are unchanged.

## Test

In `tests/e2e/test_path_recovery.py`: `test_path_uses_labelled_address`, `test_path_uses_route_in_port_selected_table`
and `test_ipv6_path_*`. `DeviceWithMtuBelow576CarriesLargeDatagramsInBothDirections`.

## Cost

None measured.
