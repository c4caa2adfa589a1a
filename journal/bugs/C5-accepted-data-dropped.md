# Accepted data was dropped, or sent although it could not arrive

## Found by

A model that tested the protocol core through the library.

## Symptom

A robot's socket dropped parts of most 256 KiB messages on a 100 Mbit/s device. Other messages were started and abandoned every time, or preempted before any higher priority had waited.

## Cause

The queue budget was a time, which on a fast link exceeded the socket's 80 packets. Admission counted a slow path that placement never used, and ignored passing traffic with
lifetimes above 300 ms. A batch kept the end of its own earlier wait as its preemption time.

## Fix

A robot keeps a link's backlog within two thirds of the send buffer, so the rest waits where higher priorities can pass it. A larger buffer would need privileges, and
would hold more stale data in a stalled modem. Admission and placement now use one list of paths, passing traffic is measured in four classes of lifetimes, and the ends of waits are kept per priority.

## Test

`SendBufferTest` in `tests/transfer/back_pressure_test.cpp`, `LifetimeMixTest.MessageThatCannotArriveIsNotStarted` and `SendQueueTest.OwnWaitOfBatchDoesNotAdvanceItsPreemption`.

## Cost

A burst of over 55 packets needs a timer per millisecond on a fast link.
