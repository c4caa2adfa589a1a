# A backward clock step expired an idle channel's next datagram

## Found by

A model that checked recorded histories.

## Symptom

The first datagram after a backward step of the wall clock was refused as `expired`, even 6 s later.

## Cause

A timestamp may be from before or after a step since the socket was last empty, and the older reading is used. Only a
read showed that the socket was empty.

## Fix

Each channel's socket is polled every 500 ms, which bounds the ambiguity to that interval.

## Test

`UdpSocketTest.BackwardClockStepBeforeIdleCheckAgesNoPacket`.

## Cost

One system call per channel socket every 500 ms.
