# The first datagrams of a daemon seemed fresher than they were

## Found by

A model that checked recorded histories.

## Symptom

Two datagrams of the first batch after a start had an age bound of 17.3 ms in their header, and were 20.8 ms old.

## Cause

It happened once, and the cause is not confirmed. Reading the code gave two:

- The first batch of a process probed the kernel for `UDP_SEGMENT`, after its headers were written and before its send call.
- The kernel enables receive timestamps from a work queue. A packet that arrives earlier gets the time at which it is read.

## Fix

The probe runs when the channels open. Until a socket has had a timestamp from outside a receive call, its packets count as having arrived when it was last empty.

## Test

`UdpChannelTest.PacketWithoutReceiveTimestampDoesNotSeemFresh`. The time of the probe has no test.
