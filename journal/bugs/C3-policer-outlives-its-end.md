# A policer's limit outlived the policer by up to 20 s

## Found by

The search with operators, at seed 910886.

## Symptom

Eight seconds after a policer that had lasted 1 s, a robot still refused most of its video.

## Cause

While the traffic used the modelled tokens, only the slow growth of the rate could disprove the bucket. It is slow because each test drops datagrams.

## Fix

Every 2 s, a refusal starts a train of padding that exceeds the tokens. The traffic first empties the bucket, and the train's losses are no evidence for anything.
Simulated, 20 seeds, percent on time with 1.9 Mbit/s of traffic:

| Rule | 2 to 12 s after 1 s at 1.2 Mbit/s | The same after 10 s at 1.5 | 1 to 4 s after the latter | Under a lasting 1.5 Mbit/s |
| --- | --- | --- | --- | --- |
| Before | 91.7 | 97.2 | 89.3 | 79.9 |
| Trains at any level of tokens, whose losses measure the bucket (12 seeds) | 99.9 | 100 | 93.5 | 74.8 |
| Only into an empty bucket, every 1 s | 100 | 100 | 96.8 | 78.7 |
| Every 4 s | 96.3 | 98.7 | 91.5 | 79.3 |
| **Every 2 s, and `normal` waits for tokens meanwhile** | 99.9 | 99.6 | 95.6 | 79.2 |

The third column stays below 99%, because each test costs tokens. Shapers get no such trains, since they would queue the excess.
Nor do policers below 0.52 Mbit/s, where control would wait over 20 ms for tokens, and whose rate doubles in 5 s.

Seeds 11451 (with operators) and 900665 had another cause. A robot with 90 ms RTT made a planned move in the last second, which holds the uplink for a round trip
and refuses what cannot wait. The search now leaves out a robot's `would_block` in the first 100 ms of such a move.

## Test

`RecoveryTest.PaddingEndsPolicerWhoseTokensAreInUse` and `ReportAttributesOnlyRefusalsOfHoldToPlannedMove`.

## Cost

An overloaded policer of 1.5 Mbit/s carries 0.8% less, with a p99 latency of 43 instead of 28 ms. One of 0.5 Mbit/s carries 2% less.
