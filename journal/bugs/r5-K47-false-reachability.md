# A robot reported its healthy gateway as unreachable

## Found by

A model that tested the fixes of drains. The [first fix](N-slow-keepalive-makes-peer-unreachable.md) left some events unexplained.

## Symptom

With paths of 70 and 600 ms RTT, an idle robot had 10 `Reachability` events per minute, and 208 in five minutes with one lost packet per second.
The search for the cause showed another trigger: a robot that only receives commands had them when one of two fast paths died.

## Cause

1. Only an acknowledgement ends a robot's silence, but any packet cancelled the alarm that probes the other paths. A probe or a command of the gateway thus left the silence running, with nothing that could end it in time.
2. The silence started with a packet whose answer could not arrive within 250 ms. The first fix then relied on one probe on the fast path, sent at the last moment.

## Fix

1. With several paths, only an acknowledgement cancels a robot's alarm.
2. A packet on a path of over 160 ms RTT counts like one on the fastest working path that is answered at the same time. Keepalives take the faster paths. This replaces the early alarm.

With real daemons, 70 and 600 ms RTT and 0.5% loss, an idle robot reported silence 53 times in 50 s before, and never afterwards.
3. A retry on an unresponsive path raises the alarm at once if only such slow paths are responsive. A model that tested the fleet found that the first two changes gave two events instead of one when a path of 40 ms RTT died beside one of 200 ms: the last retry before `failed` started another silence.

Ignoring packets on slow paths was not built: a gateway would then notice a robot's failure only by the probes of a metered path, every 5 s.
The first rule for robots with one path too gained nothing, and an operator with 80% loss moved its robot in 8 instead of 5 of 400 runs.

## Test

`SlowPathTest`, from 220 to 1,000 ms RTT, and `ReachabilityTest`. `RetriesOnDeadFastPathCauseNoSecondSilence` had two silences in each of its 20 runs without the third change.

## Cost

An idle robot probes such a slow path only every 5 s, and its keepalives take a fast metered path rather than a slow unmetered one.

A gateway reports the real outage of a robot that sends on a 600 ms path beside a fast metered standby later: after 1,000 ms on average and 1,713 at most, against 770 and 1,231 in 0.5.0 (48 outages each).
The presumed cause is the second change, which starts the silence later by the difference of the round trips. The robot's own report is not later.

## Open

When the fast path dies beside one of about 200 ms RTT or more, the timeout of the lost keepalive and the slow round trip exceed 250 ms, so one short silence is reported.
Avoiding it needs a probe on the slow path with nearly every keepalive. `DeathOfFastPathBesideSlowPathCausesNoSilence` is expected to fail.
