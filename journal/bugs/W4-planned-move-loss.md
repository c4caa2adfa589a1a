# W4: a planned move loses or reorders accepted data

## Found by

Models that tested the transport, deployment and recorded histories, and the operator search.

## Symptom

With long round trips, long messages or a small MTU, a drain cut messages and frames, or reordered a channel. A gateway whose key was revoked
discarded the datagrams that waited in its reorder buffer.

## Cause

The steps of a move ended on timers and on estimates of the queue, and the new connection started without the MTU.

## Fix

Each direction waits for the report of its last datagram, and a send call refuses a batch that could not wait that long. The new connection
inherits the MTU and the shortest lifetime. A gateway that a robot leaves as revoked delivers what it has before the `Reset`.

The wider search found more in the first version of the fix:

| Fault | Change |
| --- | --- |
| The old gateway's wait for a path confirmation exceeded the flush time that it had promised | No such wait after the permission |
| The report also waited for the operator's outcomes, so a driven robot refused sends for 370 ms | It waits only for channels that the gateway's applications read |
| An MTU whose search had not finished was not inherited | The largest size that has passed is inherited |
| A message that was the new connection's first batch delayed a short datagram | The shortest lifetime is inherited |
| A clock bound from a busy uplink made the new gateway's deadlines earlier than the robot had planned | The robot states the end of its hold on its own clock |
| `Writable` followed the `Reset` of a new connection that failed during the move | The session owns that event |

About half of the remaining failures were scenarios that lose datagrams without any move, so the search now runs that control. With it, 160 of the
seeds 10,001 to 12,000 fail on a63bde4, and none of 900,001 to 906,000 with the fix.

One real run in three lost a datagram at 90 ms RTT on an overloaded host. The probable cause is the timed request to end the old downlink, which now leaves 25 ms earlier.

The losses that remained after this fix have [their own entry](W4-new-gateway-estimates.md).

## Test

`PlannedMoveTest`, `HandoverTest`, `GatewayListScenarioTest.RevokedGatewayDeliversDatagramsThatWaitForLostOnes`, `tests/e2e/test_planned_moves.py`, and `mpdgram search --operators`.

## Cost

A move refuses sends from a round trip of about 65 ms, for about one round trip. A drain can take 1 s longer.
