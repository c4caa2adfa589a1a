# Confirmations filled a slow observer's link, and a planned move reset it

## Found by
A model that recorded histories on real processes. It also found the cause.

## Symptom
An observer with three paths of 150 kbit/s read 0.5% of its robots' datagrams, and got no status for up to 16 s. A planned move in such a time was an unplanned `Reset`.

## Cause
Every operator's connection had the policy of a driver. With several paths, both ends then probe every 10 ms: 200 packets/s, or 150 kbit/s, for each gateway with an observed robot.
The operator's end sends little and is never refused, so it never saw a reason to stop.

## Fix
A station that observes and has no takeover uses the profile `economy` on all links. It keeps its weight, so an overloaded gateway treats it as before. `acquire_lease` restores the profile before the first request.

## Test
`ObserverTest.OverloadedObserverWithThreePathsFollowsPlannedMoves`. Of 8 seeds, 6 had a reset before and none after. Of 9,000 datagrams, the observer read 0 or 1 before, and 136 to 288 after.

## Cost
An observer's datagrams are not held for a confirmation, so it loses more when one of its paths dies. That was not measured. A driver that also observes still probes at each of those robots' gateways.
