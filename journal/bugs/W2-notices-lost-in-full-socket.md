# Notices were written into a full socket

## Found by

Models that tested the UDP channels and recorded histories.

## Symptom

An application that paused missed gap notices, and the reset and reconnection after a gateway's crash. Without
`udp_diag`, 4,740 of 35,200 datagrams were neither read nor in a gap.

## Cause

Only the gaps of the daemon's own drops waited for space. Several workers could each fill a quarter of the free space,
and so overfill it. An overflow produced no notice.

## Fix

All notices pass through one ordered queue per channel, which is retried every 15 ms, and no datagram overtakes a change
of the connection. Workers reserve space in a shared counter. Without `udp_diag`, notices assume the default buffer size
until the queue has been larger, and the datagrams of a sample with drops get a gap notice.

## Test

`FullSocketTest`, and `SharedBufferTest.WorkersDoNotOverfillSocketTogether`.

## Cost

The kernel does not say which datagram it dropped, so the notice after an overflow included some that were read. Now a socket that
can overflow gets single sends, with a reading of UDP's `InErrors` around each (`FullSocketTest.EachDatagramIsEitherReadOrInGapNotice`).
That takes 80 us, so it is limited to 2,000 per second and worker.
Notices are lost if the socket is still full when the daemon exits or releases the robot.

Each channel now has its own queue of notices, so the copies of one notice are no longer adjacent. The promise check had assumed
that they were, and reported `gaps_are_exclusive`. It now counts each notice per channel, and a repetition on any channel is a violation.
