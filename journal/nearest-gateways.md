# Preferring near gateways

## Problem

The hash ignored distance. With regions at 10, 44 and 80 ms, 56% of the driven video was on time, because both legs pay the detour.

## Options

| Option | Assessment |
| --- | --- |
| A configured home region | Not built: a setting per robot, which is wrong once it travels or its carrier routes differently |
| The round trips of list queries and handshakes | Not built: one sample per 20 s, at different times and each with a key exchange |
| **Bursts of pings** | Chosen: 99.9% of that video is on time |

The pings of one burst meet the same radio delay and queue, so the robot keeps only their differences, and takes the median of up to five bursts. A minimum would
believe the one burst whose answers a stalled downlink delivers together. The gateway states how long the ping waited in its socket, so that a busy one does not seem far.
Labels pool the samples of a zone, so its gateways are never in different tiers, and only two of them need pings. If all zones are near, two bursts suffice.

A starting robot has no list yet, and may be taken over at once. So its first handshake waits for the first replies, which costs one round trip per start of the process.

Tiers are 12 ms wide, and a move needs a gain of 16 ms, so two noisy measurements move nobody back and forth. A zone that is silent in a measurement has no distance. It gets a
ping every 4 s, and its answer starts a new measurement. Keeping its old distance would not work: the others' are then relative to a farther zone.

## Returning

The far robot pings the near gateways, and makes a migration offer once they have answered for its hold time. That is zero for a robot that merely started far away,
and doubles from 4 to 8 s with each move to a farther gateway within ten minutes. Its jitter spreads the return of a region. The offer is declined without spare capacity, or
for a [faulty](faulty-gateways.md) or [lossy](lossy-gateways.md) gateway, and a driven robot does not go where its operator is absent.

What failed: offers for balance at first also went to nearer gateways, which are empty after an outage. They bypassed the hold time, and a test with repeated outages
counted a fourth failover.

## Limits

The operator's distance is not considered. Distances are measured on the fastest path only. If the nearest tier is one zone, the standby is far, so a
single crash sends a driven robot there until its hold time ends.
