# Open: an unread datagram keeps `AsyncDriver` polling

## Found by

A model that tested the clients and connectors.

## Symptom

A library robot that never calls `receive` took 15% of a core after one datagram had arrived, instead of 0.5%.

## Cause

A library endpoint discards expired datagrams only in `receive`, so its descriptor stays readable, and the driver polls it every millisecond.

## Status

Not fixed, and no fix was built. The driver cannot poll less often, because the same descriptor signals packets and timers. It cannot call `receive` either, which would make a fresh datagram `delivered`.
The core's receiver needs a timeout for the datagram at the head of its queue, as a client has in `process`.

## Test

`test_expired_datagram_becomes_a_gap_without_receive`, which is expected to fail.
