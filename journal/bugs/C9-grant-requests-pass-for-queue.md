# An idle surviving path refused frames after a failover

## Found by

The search, at seed 5500096.

## Symptom

In the 500 ms after a path died, 96% was on time, because frames got would-block on an idle 15 Mbit/s link. 0.3.0 is the same.

## Cause

Each probe on the unused path followed a pause, and so waited 20 ms for a grant. The robots' patterns correlated, so the gateway reported a shared queue.
The sender then took the delay for a full bottleneck, and allowed only the path's usual bytes in flight.

## Fix

The least delay of packets that follow a pause does not count as a queue. Simulated, 20 paired seeds, percent on time:

| Rule | First 500 ms of that scenario | Control after 30 robots fail over onto a full backhaul |
| --- | --- | --- |
| Before | 95.6 | 92.1 |
| Ignore every sample after a pause | 99.15 (30 other seeds) | 91.0 |
| Subtract the least delay after a pause | 97.4 | 92.1 |
| **The same, but two such samples in a row must be that low** | 98.9 | 92.0 |

A run has 2 refused datagrams instead of 23. A few seeds still have some, for which no cause was found.

## Test

`PathFailoverTest.GrantRequestsOfIdleSurvivorAreNoFullBottleneck`. `OpenSenderIssueTest.IdleSurvivorWithGrantRequestsNeverRefuses` is expected to fail.
