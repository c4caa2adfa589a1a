# A host's ICMP rate limit hid a closed port from a trusting channel

## Found by

A model that tested the clients and connectors.

## Symptom

Two channels with `trust_network = true` led to one host whose application was down. With 100 and 10 datagrams/s, 86 to 100% of the second channel's were `delivered`.

## Cause

Linux sends one ICMP error per second to an address, over all ports, so the busier channel got nearly all. The daemon kept the error time by address and port.

## Fix

An error also counts for the whole IP address, unless the loopback device carried the datagram, since that has no limit. A trusting channel's datagram within 4 s of such an error is unobserved, as without `trust_network`.
The daemon cannot see errors that another process gets, nor know that two addresses belong to one host.

## Test

`EgressTrackerTest.IcmpErrorOfOnePortWithholdsDeliveredForOtherPortsOfItsHost`.

## Cost

While one port of a host is closed and gets traffic, the outcomes of its healthy applications are `unknown`. They still get their datagrams.
