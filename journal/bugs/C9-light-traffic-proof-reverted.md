# Light traffic is sent into a dead path: a fix that was reverted

## Found by

Models that tested timing. The model that made this attempt found the case of rare batches.

## Symptom

In the 500 ms after a silent path death, 10 to 98.6% was on time.

## Cause

- A timed acknowledgement proves only the reverse direction. Irregular `high` traffic, and a period's first 13 frames, had no confirmation at all.
- A rare batch of many datagrams passed for dense traffic, whose probes end 150 ms after an offer.
- Only a driven robot's hold outlasted jitter, and `high` beside video never waited.

## The attempt

Each light batch waits for a probe that reaches the peer after its offer. If no round trip fits, probes are continuous. The probe of the next periodic frame is planned
at the offer, on the preferred path. With heavy jitter in both directions, every connection and priority has the longer hold.
Simulated without random loss, 20 seeds, before and after:

| Traffic; paths | First 500 ms, % | Median latency, ms | Overhead, % |
| --- | --- | --- | --- |
| 10/s | 100, 100 | 19, 34 | 25, 33 |
| 10/s; a one-way death | 92.5, 100 | 24, 44 | 24, 32 |
| 10/s; 30 ms of jitter and a standby | 90.4, 100 | 38, 58 | 28, 80 |
| 10/s; modem links | 98.8, 100 | 29, 37 | 25, 34 |
| 10/s and 7 `high`/s | 96.5, 99.9 | 37, 50 | 28, 33 |
| Irregular `high`, 2/s | 49.1, 100 | 18, 50 | 135, 150 |
| Irregular, 2/s; 80 ms RTT | 66.5, 100 | 44, 66 | 181, 329 |
| The same; 30 ms of jitter and a standby | 50.3, 100 | 32, 54 | 241, 355 |
| The same; modem links | 93.6, 99.2 | 43, 56 | 157, 235 |
| 2/s, after 7 periods | 10.2, 100 | 18, 50 | 157, 189 |
| 2 batches of 10 per second | 80.3, 100 | 39, 51 | 26, 28 |
| 200/s; 30 ms of jitter and a standby | 98.6, 99.5 | 44, 48 | 12.6, 13.0 |
| The same, driven | 99.1, 99.9 | 44, 44 | 18.6, 18.8 |
| `stress/heavy-jitter` | 98.5, 98.9 | 60, 62 | 12.2, 12.2 |

The last row seemed to have regressed since 0.3.0, from 99.1 to 98.8%. That was chance: on 60 seeds, 0.3.0 has 98.45%, and the code without this attempt 98.58%.

## Variants that failed

| Attempt | Result |
| --- | --- |
| A further probe of the path whose hold has timed out, as before | A fleet prolonged a gateway's stall: 90.3% on time. That had ended the [earlier attempt](C9-misses-after-path-death.md) too |
| Planning the next probe when a frame leaves | 97.7 to 98.3% with jitter or 80 ms RTT: the plan came too late, or for the standby |
| The longer hold wherever the RTT varies | A queue passed for jitter, and `recorded-rate-weak` and `across-workers` missed their targets |
| The same proof for dense traffic ([patch](../patches/dense-traffic-proof.patch), with an early form of the attempt) | A one-way death had 99.5% instead of 98.0% (4 seeds). But the whole run fell from 99.22 to 99.05%, the median latency rose from 26 to 46 ms, and 30 more targets were missed, most at the onset of overload |

A probe of all three paths also raised light traffic from 64 to 84% to 100% when two of them died together.

## Why it was reverted

It had been measured only with two good paths and small batches. A model that tested it found four regressions with no fault.
Percent on time in the scenarios of `FaultlessPathTest`, 2 seeds:

| Symptom | Cause | With it | Repair | Repaired |
| --- | --- | --- | --- | --- |
| A light datagram was refused when `high` followed on its channel | Its hold outlasted the preemption time | 98.5 | Such a follower ends the hold | 100 |
| A good path with jitter beside a bad one missed 2 to 5% | A spurious timeout moved datagrams to the bad path, with their slack spent | 97.0 | Longer holds need a good fallback | 99.9 |
| Rare large frames were late | The hold assumed that no path has over 100 ms RTT, and that all paths transmit | 60.9 | The same, and a batch that takes at most 15 ms | 100 |
| Sparse senders collapsed a narrow hop or a gateway | A queue started continuous probes | 0.5 | They are removed | 100 |

The [patch](../patches/light-traffic-proof.patch) includes these repairs. It passed the deterministic tests, and on 3 to 4 seeds kept the gains, except those of irregular traffic at 80 ms RTT,
with jitter and on modem links. But nobody else could test it in time, and it lets a sparse `high` datagram, such as an emergency stop, wait a round trip instead of 8 ms.

## Test

`FaultlessPathTest` guards against the four regressions. The expected failures are in `open_sender_issues_test.cpp`.
