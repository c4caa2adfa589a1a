# A datagram that entered its socket late was `delivered`

## Found by

A model that checked recorded histories.

## Symptom

8 of 270,000 datagrams entered the application's socket after their deadline, and were `delivered`.

## Cause

The daemon was paused between its check of the deadline and the send call.

## Fix

The clock is read again after the call, and a late hand-over is `unconfirmed`. The check and the call cannot be made
atomic.

## Test

`UdpChannelTest.DatagramThatEntersSocketAfterDeadlineIsUnknown`.

## Cost

A datagram whose deadline passes during the call is `unknown`.
