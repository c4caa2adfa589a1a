# W4: a planned move on paths with jitter loses accepted datagrams

## Found by

A model that recorded histories.

## Symptom

With 25 ms of delay and 20 ms of jitter each way, 60 drains lost 25 datagrams that the robot had accepted just after `Connected`.
With 40 ms of jitter, the simulator also lost the old gateway's last commands.

## Cause

Both directions predicted the end of their wait from the old connection's flush time and 5 ms. That time has the least delay of one direction.

## Fix

Both predictions add four times the mean deviations of the two directions.

Accepted datagrams lost in the simulator, on two paths and without an operator:

| Delay and jitter | Moves | Before | After |
| --- | --- | --- | --- |
| 25 and 20 ms | 60 | 23 | 0 |
| 35 and 20 ms | 60 | 39 | 0 |
| 10 and 40 ms | 231 | 117 with the uplink's margin alone | 0 |

On a single path with 40 and 20 ms, or 10 and 40 ms, 4 or 5 datagrams in 231 moves are still late. In the one traced case the new connection's
sender took the jitter for a rising queue after the hold had ended, and deferred them.

## Test

`PlannedMoveTest.LosesNothingOnPathsWithJitter`.

## Cost

With 25 and 20 ms, a move refuses 7 datagrams of 300 per second in the call, instead of 3.
