# A24 (K16): forged Requests or a flood keep robots out of a gateway

## Found by

A model that reviewed the handshake, by reading.

## Symptom

With the gateway's stolen key, 18 forged Requests per second kept a robot with a round trip of 300 ms out. A flood from 40 real hosts
let 1 of 20 robots connect within 0.75 s.

## Cause

In Noise IK, the gateway's private key suffices to make a Request in any robot's name. Each displaced the robot's one half-open handshake, and
used up its rate limit. In a flood, every host could use 75% of the budget, so two of them kept the queue full.

## Fix

Half-open handshakes no longer displace each other, and a robot's handshakes share one reservation. Beyond the robot's rate limit, the
gateway demands a cookie, and admits four handshakes per host. A host's cost per Request grows with the queue beyond 768. A quadratic
cost was tried: it delayed 228 of 3,000 robots that connect at once beyond 3 s.

A bound remains. Over about 340 hosts (2,000 handshakes/s, and 6/s per host at a full queue) fill the queue again, and enough packets
saturate any worker. Before the public-key operation, a robot's Request differs from theirs only by its address.

## Test

`RequestsInRobotsNameDoNotKeepItOut` and `FloodFromSeveralRealHostsLeavesRobotsTheirShare` in `tests/endpoint/forgery_test.cpp`.

## Cost

A worker can hold 10,000 half-open handshakes (2,000/s for 5 s), instead of two per robot.
