# A full channel socket made read datagrams unknown

## Found by

A model that ran the promise check on an overloaded machine.

## Symptom

While an application's burst overflowed the channel's socket, 9 datagrams that it read at once were `unknown` and not logged. The daemon warned that the
address led to no local socket.

## Cause

The kernel charges the copy of a sent frame to the receive buffer, and drops it if that is full. The missing frame also voided the later ones for a second.

## Fix

If over half of the buffer is used, `ErrorQueueReservation` doubles it for the send. Trusting the previous frame instead would have weakened the proof.

## Test

`UdpChannelTest.ReadDatagramIsDeliveredWhileRepliesFillChannelSocket`. `ReadDatagramIsDeliveredIfRepliesAlsoFillReservedSpace` is expected to fail.

## Cost

One `getsockopt` call per local send, and up to ten more system calls while the socket is that full. Without `CAP_NET_ADMIN`, a buffer that is
already at `net.core.rmem_max` cannot grow. That is the case for a `listen` socket on a host that lacks the package's setting.
