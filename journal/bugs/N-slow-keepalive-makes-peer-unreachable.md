# An idle robot reported its healthy gateway as unreachable

## Found by

A model that tested the fixes of drains.

## Symptom

With lossless paths of 70 and 400 ms RTT, `Reachability` changed about three times per second. Release 0.3.0 did the same.

## Cause

Keepalives alternate between the paths. The others were probed only at the slow path's own timeout, but 250 ms without an answer count as silence.

## Fix

A packet on a path whose timeout exceeds 240 ms raises the alarm early enough for one that is at least twice as fast to answer by then.
That leaves 2 of 30 events in 10 s. Their cause is unknown, and they are an expected failure.
With 70 and 600 ms RTT, one run of real daemons showed no gain.

## Test

`KeepaliveOnSlowPathDoesNotMakeIdlePeerUnreachable`.

## Cost

On those paths, a robot that only receives one datagram per second has about 150% of overhead instead of 103%.
