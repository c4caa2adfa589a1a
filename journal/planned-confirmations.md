# Planned confirmations instead of heartbeats

## The problem

Heartbeats cost 1.6 feedback packets per datagram. Their only use is that the sender's evidence is recent at the moment
of a transmission, so one packet per frame can do the same if it arrives at the right time.

## The design and its alternatives

Simulator runs during development. Datagrams lost per silent death include 0.46 of random loss; A has 15 ms one way and B 35 ms.

| Variant, 1,200 robots, three seeds | A, uplink only | B, uplink only |
| --- | --- | --- |
| Target | 5.2 | 7.5 |
| One probe per frame, about 56% on A | 5.23 | 7.87 |
| With markers, about 54% on A | met | met |

No split meets both without markers, because it only moves loss between the paths. A marker is a packet on B that a probe
on A reports, which makes the evidence about B's uplink up to 20 ms more recent. It raises the overhead from 12.1 to 13.8%.
Answering B's probe on A instead was rejected on paper: it no longer proves B's downlink.

- **Frame timing** is a fit over 13 frames instead of a phase-locked loop, so that two interleaved cameras have a period too.
- **Planning by the smoothed RTT** put confirmations 10 ms late for 300 ms after each delay step. It now uses the latest delay.
- **Timed acknowledgements** need no probes, and serve light traffic. At 70 datagrams per second they gave 98.1% in the first
  500 ms, so probes start at 25 per second instead of 100.
- **Traffic that cannot wait** needs its confirmation early by the whole jitter margin: 99.9% instead of 98.3% with half of it.
- **A hold of a third of the slack, with no reserve,** cost 4 points at 130 ms RTT. A reserve of 25 ms restored them.
- **Reports overtaken by a faster path** were first discarded, which lost samples and caused false alarms.
- **Acknowledging on all paths** when one is unresponsive at first answered acknowledgements too, without end.

## Misses

- **The highway recording** gives about 99.35% against 99.5%. Most of the loss is one or two frames at each jump of the better
  carrier's delay. A prediction error of 75 ms instead of 15 reached 99.55%, by preferring the lowest delay at all times, but
  40 ms already cost a point in a failover at the cell edge. Weighting turns by mean queue, smaller jitter margins, other
  outage weights, denser probes and longer holds each gained at most 0.1 points; a risk from long-term wander lost.
- **The longest gap** of any robot after a delay jump exceeds 150 ms in most runs. In the worst of 1,200 robots, four frames were lost,
  probably because the healthy path's probe was lost too. Ending a reorder wait at one lifetime without a delivery lowered the
  maximum from about 200 ms; a shorter minimum wait and a higher loss threshold did not help further.
- **A standby path** takes over at 97% in the first 500 ms, since all traffic is on the path that dies.
