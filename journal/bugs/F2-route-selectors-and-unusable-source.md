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

The finder's script still failed, with the path `joining`. Its robot has `rp_filter = 2` and its gateway no DSCP, so the kernel found no reverse
route for the replies and dropped them (`IPReversePathFilter` counted 38). The guide now states this. A gateway that echoed the received DSCP
would avoid it, but would let robots choose the gateway's traffic class.

## Test

`test_path_uses_route_in_dscp_selected_table` and `test_duplicate_address_is_no_source_despite_nonlocal_bind`.
