# Estimates refused traffic long after their fault

## Found by

Two models that tested timing and the library.

## Symptom

After a fault of a few seconds, an idle link refused up to all video, for seconds to minutes.

## Cause

In six places, an estimate caused refusals or excluded a path, and only the missing traffic could have corrected it.

## Fix

These are all estimates that can refuse traffic or exclude a path. The figures are percent on time from 5 s after the fault (2.5 s for the MTU), simulated on 20 seeds.

| Estimate | Way back | Before | After |
| --- | --- | --- | --- |
| Limit by delay | Ends 4.5 s after the last queue. New: jitter above that of a queue raises the thresholds | 44.8 | 99.8 |
| Limit by loss | The same after 13.5 s. New: severe loss without a queue does not slow its growth. With 30 ms of jitter, and on a modem | 86.2, 87.5 | 99.9, 99.4 |
| The same in an MTU black hole | New: a lower MTU ends the limit | 74.8 | 99.8 |
| Token bucket | The rate grows while it is in use. New: padding tests a bucket that no batch fits | 29.8 | 99.9 |
| Link rate | Padding after a refusal. New: also for batches under 1,200 bytes | 4.2 | 100 |
| Full shared bottleneck | New: needs a queue in the last 3 s. First 500 ms of a failover | 63.0 | 99.4 |
| Lossy path | New: ends when six expected runs of losses are absent | 91.5 | 99.9 |
| Base delay, outage risk, failed path | Probes continue; a window of 1 s and a decay of 20 s | | |
| The peer's limit | Each feedback packet replaces it | | |

What failed:

- Counting refusals as use of a token bucket admitted whole frames as its test: 56% after the bucket's end, and control fell from 99.8 to 97.3% while it lasted.
- The jitter allowance alone cut control in a long overload of a 4 Mbit/s backhaul from 98.7 to 83.3%, since that queue varies as much as jitter does. Only one existing test showed it.
  Using the jitter from before the limit gave 95.8%. A long queue now suspends the allowance, so it does not help with jitter above 60 ms.
- An allowance from 6 ms of jitter instead of 5 left 94.7% on the modem.
- Requiring a queue of 8 ms instead of 5 cost control 0.8 points in a failover onto a full backhaul.
- Padding after refusals of control datagrams cost them 8 points on a 128 kbit/s link, so sparse batches start none.

A limit now ends when batches arrive 1.3 times as fast as behind the queue.
The second from 0.3 s after a dip of a shared hop is still below 99% (see also [dip-recovery.md](../dip-recovery.md)). On 10 seeds:

| Rule | After a dip of 500 ms | After one of 3 s | Control in the 5 s after a lasting fall to a third |
| --- | --- | --- | --- |
| Before | 69.5 | 59.8 | 96.6 |
| **The faster batches** | 81.1 | 90.3 | 96.6 |
| Instead, growth 4 times as fast while a recent overload leaves no queue at all | 86.5 | 59.5 | 96.6 |
| Both, 12 times | 95.5 | 87.6 | 96.0 |
| 30 times, and batches 1.5 times as fast | 98.6 | 75.1 | 95.2 |

Faster growth was not kept: at six times, a large fleet overshot again after a lasting fall, and had 83% of control on time against a target of 89%.

[Fixed later](C3-policer-outlives-its-end.md): a policer whose tokens are in use takes 5 to 20 s to outgrow. From 2 to 12 s after the end of one of 1.5 Mbit/s, 94.6% are on time. Growth twice and four times as fast
gave 97.6 and 99.9%, but a lasting policer then dropped 1.1 and 4.7% of the transmitted datagrams instead of 0.3%.

## Test

`tests/regression/recovery_test.cpp`, and the recovery scenarios of the search.

## Cost

While a bucket refuses every frame, its depth is spent on padding every 2 s, and control loses 0.1 points.
