# Leaving a gateway whose route has become slow

## Problem

A robot knew distances only from its survey, which it repeats every 10 to 20 minutes. When the round trip to one of two gateways rose from 40 to 400 ms,
robots failed over, and balance moved them back. They refused every datagram there, so that gateway had no load and attracted more: 38% were on time after 100 s.

## Options

| Option | Assessment |
| --- | --- |
| Survey again when the round trip changes | Not built. A survey gives a zone its median, which hides one slow gateway, and uses one path, which hides a cut of the fast modem's route. A repaired gateway would also stay far until the next survey |
| Make migration offers while sends are refused, and compare the standby | Not built. Robots with slow links would make handshakes for ever, and a connection's smoothed round trip lags behind a fresh one |
| **Compare the standby before an optional move, and ping a few gateways together while the round trip is high** | Chosen. Nothing is remembered about other gateways, so a repaired one is used at once |

A move for balance or distance needs a standby that is at most 24 ms slower. One for loss or overload may go farther, within the shortest recent lifetime,
and one for a fault within the longest. The operator's leg counts in both.

`DelayMonitor` compares once the round trip has doubled, or exceeds the shortest lifetime, for 750 ms. A gateway must be 32 ms faster in four consecutive rounds.
A comparison that finds none ends after one round of at most five pings per path, and the interval doubles to 16 s.

## What failed

A rise of 32 ms as the trigger moved robots whose round trip went from 85 to 135 ms, which still served them.
`DistantRobotTest.ModemThatBuffersThroughGapCausesNoMoveToNearerGateway` expects them to stay.

## Limits

A failover and a drain still take the next gateway by the survey. If that one is slow, the robot leaves it about 2 s later.
