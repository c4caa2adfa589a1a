# A path kept a dead IPv6 address after renumbering

## Found by

A model that compared the channels and clients with release 0.3.0.

## Symptom

A device got a new prefix during an outage of 3 s. The robot was out for 5.3 s and reset, against 3.2 s in 0.3.0. A path with a fixed port stayed on
a deprecated address, and was out for 2.2 s when that died.

## Cause

The [fix of O6](O6-working-link-unused.md) tried a better address with one new port only. The next port returned to the old address, although the
outage had shown nothing against the new one. A fixed port never tried it.

## Fix

A new best address is untested until the path has been responsive for a second. Until then, a silent path uses it for two of three timeouts.
A fixed port moves at once, as in 0.3.0. While it is then silent, its addresses take turns of 500 ms. A first version tried the next
address only at the start of a silence, so a rejected address that appeared in an outage of 1 s caused a reset, as a model that tested the fix found.

In one run each, the outage with a new prefix cost as much as one without, with either kind of port, and the deprecated address cost nothing.

## Test

`test_silent_ipv6_path_keeps_trying_new_address`, `test_silent_fixed_port_returns_from_a_rejected_ipv6_address` and
`test_ipv6_path_with_fixed_port_tries_new_address`.

## Cost

A path with a fixed port loses traffic until it notices the silence, if the carrier rejects a new address.
