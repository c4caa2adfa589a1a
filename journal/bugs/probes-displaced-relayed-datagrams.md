# Probes displaced relayed datagrams on a narrow primary

## Found by

A model that compared the sender with 0.3.0, on real daemons.

## Symptom

A driven robot has a primary of 0.5 Mbit/s and a lossless second path with 70 ms of delay. Its operator sends 50 `high` commands and 72 or 84 `normal` datagrams of 400 bytes per second.
72 to 81% and 57 to 66% of the `normal` ones arrived, against 99 and 86% in 0.3.0, and 100% without the second path. The gateway refused the rest as `expired`.

## Cause

With two paths, both ends of a driven robot's connection probe every 10 ms. A sender stops its probes for 2 s after a `would_block`.
The gateway admits relayed batches without the reserve, or for a standby, so they expired in its queue instead, and the probes continued.

## Fix

The expiry of a relayed batch stops the gateway's probes like a `would_block`, if short lifetimes need over a quarter of the link's rate.
Simulated, 20 seeds; percent of both flows on time:

| `normal` datagrams per second | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| 60 | 99.3 | 90.1 | 99.4 |
| 72 | 99.3 | 80.9 | 98.5 |
| 84 | 90.9 | 74.1 | 88.8 |
| 84, equal priorities | 94.6 | 73.8 | 93.2 |

Two other attempts were dropped. Stopping the probes after an admission without the reserve changed almost nothing beside a standby.
Stopping them whenever the reserve is missing gave the same gain, but also stopped them where nothing was lost.

## Test

`FaultlessPathTest.ProbesDisplaceNoRelayedCommandsOnNarrowPrimary` had 89% before.

## Cost

For 2 s after such an expiry, the gateway's datagrams have no confirmations, so a path's death then loses more of them.

## Open

The robot's own probes continue, and the gateway answers them on the full link.
`OpenSenderIssueTest.DistantStandbyCostsDrivenRobotNoCommandsOnNarrowPrimary` is expected to fail.
