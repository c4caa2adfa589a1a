# F2: route queries omitted the DSCP, and a duplicate address became the source

## Found by

A model that compared the code's assumptions with its dependencies.

## Symptom

With `ip rule add tos 0x10` and `dscp = 4`, a working path was `no_route`. With `ip_nonlocal_bind = 1`, a `dadfailed` address was the
source, and the first delivery took 4.4 s instead of 0.2 s.

## Cause

The query had the protocol and the ports, but no TOS. An address counted as usable if `bind` accepted it.

## Fix

Every query of a path comes from `make_route_query`, and has the DSCP. Queries for a name server have neither the path's DSCP nor its fixed
port, as the resolver's sockets. The interface list omits tentative addresses. A `bind` address that no interface has needs a local route.

Two selectors cannot be stated. A firewall sets its mark after the first route lookup, and an ephemeral source port is chosen after the query.

## Test

`test_path_uses_route_in_dscp_selected_table` and `test_duplicate_address_is_no_source_despite_nonlocal_bind`.
