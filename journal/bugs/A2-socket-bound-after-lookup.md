# A socket that bound between the lookup and the send took a delivered datagram

## Found by

A model that compared the channels and clients with release 0.3.0.

## Symptom

A second socket bound the application's port 45 times per second, for under 1 ms, and closed unread. With `udp_diag`, up to 4 of 22,500 datagrams were
`delivered` and never read.

## Cause

The receiver was looked up only before the send. The readings around a checked send ignored which socket they had found.

## Fix

A lookup also follows each send, up to 5,000 unchecked ones per second and worker. One that finds an unlisted socket makes the send count as
[diverted](A2-diverted-behind-loopback.md). Six runs then had no false outcome. A socket that lives only between two lookups is still missed, as described there.

## Test

`UdpChannelTest.DatagramsForSocketThatBindsBetweenLookupAndSendAreUnknown`.

## Cost

Up to 5,000 more `sock_diag` requests per second and worker.
