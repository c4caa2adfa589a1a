# A backward clock step made a path look queued

## Found by

A model that tested clock steps.

## Symptom

Sends were refused after the wall clock was stepped back by 90 ms.

## Cause

A kernel timestamp may be from before or after a step, and every socket took the earlier time. That is right for an application's datagram.
On a path's socket it gave one delay that was 90 ms too short, against which all later packets looked queued.

## Fix

The sockets of paths and gateways take the later time, which is exact unless the packet has waited for longer than the step.

## Test

`ArrivalTimeTest.WithLaterBias*`.

## Cost

None.
