# Under 99% was on time after a path death

## Found by

Models that tested timing, and the project's own measurements.

## Symptom

In the 500 ms after a silent death, 10 to 98% was on time with sparse traffic, with jitter, and when two of three paths died together.

## Cause

Datagrams left without recent evidence. An unpredicted one has no confirmation, a timed acknowledgement proves only one direction,
the hold was shorter than the jitter, and a timeout moved traffic to a path that nobody had probed.

## Fix

Only for driven robots: the hold grows with the jitter, and the unused paths are probed sooner, and always if there are several.
Simulated with 0.1% random loss, 20 seeds, percent on time:

| Case | Video before | After | 10 commands/s before | After |
| --- | --- | --- | --- | --- |
| 30 ms of jitter | 99.0 | 99.7 | 97.8 | 99.5 |
| The same, and the survivor is a standby | 97.5 | 99.0 | 97.4 | 99.2 |
| Modem links | 99.1 | 99.4 | 98.9 | 99.0 |
| Modem links, and the slow path dies | 99.5 | 99.7 | 97.0 | 98.9 |
| Two of three paths die | 89.7 | 89.9 | 60.8 | 95.4 |

**A wider attempt failed** ([patch](../patches/light-traffic-confirmation.patch)). Light traffic waited for a probe that reached the peer after the offer,
or had continuous probes if it had no time for that, and each confirmation also probed the second of three paths. On 6 to 8 seeds, during its development:

| Case | Before | With it | Price |
| --- | --- | --- | --- |
| Irregular, 2 per second | 52 | 99.8 | Median latency 51 ms instead of 19 |
| The same, at 80 ms RTT | 69 | 99.3 | Overhead 1,900% instead of 560% |
| One-way death, 10 per second | 84 | 99.9 | Median latency 38 ms instead of 21 |
| Two of three paths die, driven video | 89.7 | 98.3 | Overhead 35% instead of 27% |

But the probes of a fleet of sparse senders prolonged a gateway's stall of 100 ms, so that 90.2% was on time instead of over 99%
(`GatewayLoadTest.OwnReportsAndProbesDoNotProlongStall`). It also replaces the limits of eight other tests. A next attempt must stop these probes while the peer is silent.

Not attempted: a one-way death under dense traffic, where a longer hold only moves the losses to earlier offers; and search seed 7800132 (C8),
which still has 97.6% because a policer on the second path is invisible until it drops.

## Test

`tests/regression/path_failover_test.cpp`. The open parts are in `open_sender_issues_test.cpp`.

## Cost

With 30 ms of jitter, the commands' median and p99 latency are 36 and 88 ms instead of 31 and 51. On modem links their overhead is 547% instead of 514%.
With three paths it is 830% instead of 644%, and that of video 33% instead of 27%.
