# A UDP channel stopped for good, or never worked

## Found by

Models that tested the UDP channels and deployments.

## Symptom

After an application's restart, a channel with a host name stayed on `::1`, where replies are refused, or on an address
without a route. A new DHCP address ended forwarding. `listen=127.0.0.1` never reached `forward=localhost`, and a
wildcard `listen` replied from another address than the application had connected to.

## Cause

Any listed address could replace a failing one. A connected socket keeps its source address. The start ignored the
family of `listen`, and the kernel selected the source of replies.

## Fix

A channel moves only to an address that has a route, and the family of `listen`. It gives up per-robot source addresses
only for a local socket that it cannot otherwise reach; never doing so would have broken applications that bind only
`::1`. A socket connects again when its route's source changes. Replies use `IP_PKTINFO`.

## Test

`tests/e2e/test_channel_addresses.py`.

## Cost

A `forward` without an address in the family of `listen` is now a configuration error.
