# A slow second path made a planned move lose a datagram

## Found by

An expected failure of the simulator's tests.

## Symptom

Sparse robots with a second path of 400 ms RTT lost an accepted downlink datagram in 44 of 11,903 planned moves.

## Cause

The earlier guess, that a datagram on the fast path ends the wait for one on the slow path, was wrong. A debugger showed that each lost datagram arrived in time, at a receiver that had been stopped.
One packet on the slow path makes the old connection unreachable for a moment. Without an uplink hold, `Handover` then closed it at once, and a closing connection receives nothing.
With a hold, it first asked for evidence of a failure.

## Fix

There is one rule with and without a hold. The old gateway has failed only if it leaves a probe unanswered for its round trip plus 50 ms, while the new one answers. The same 11,903 moves lose nothing.

## Test

`PlannedMoveTest.SparseRobotWithSlowSecondPathLosesNothing`.

## Cost

If the old gateway does fail inside a move, its `Reset` comes up to a round trip and 50 ms later. Commands that wait for a lost one wait for that too, but never past their deadlines.
On real processes, the longest pause of commands with a lifetime of 1 s rose from 301 to 361 ms on average. With the default lifetime it is unchanged, at 119 to 155 ms.
