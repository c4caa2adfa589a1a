# Refusals outlasted a dip of a shared hop, or an episode of jitter

## Found by

A model that tested timing, and the search at seeds 3300131 and 3400139.

## Symptom

From 0.3 to 1.3 s after a dip of 500 ms, 81% were on time. During and after 50 to 70 ms of jitter, an idle link refused datagrams.

## Cause

- A limit grew slowly, because nothing could take a wrong increase back.
- A sender whose limit had ended started another one, because others still announced the overload.
- The start of traffic counted as a failover for 2 s, in which any rise of the delay is urgent.
- Jitter above 60 ms suspended the allowance for jitter.

## Fix

`RecoveryProber` keeps fast growth in a separate factor, which the first queue resets. The other three rules are corrected.
Simulated, 10 seeds, percent on time. The last two columns are control around a lasting fall to a third:

| Rule | After 500 ms | After 3 s | After 65 ms of jitter | 16 robots | 64 robots |
| --- | --- | --- | --- | --- | --- |
| Before | 79.6 | 89.6 | 95.4 | 96.51 | 94.03 |
| No limit from outdated announcements (20 seeds) | 81.4 | | | 96.42 | |
| And a probe that grows by `30 t` per second until 6 ms of queue | 94.8 | 94.4 | 99.8 | 96.36 | 94.03 |
| `60 t`, and single packets may have 22 ms | 98.3 | 95.2 | 100 | 96.25 | 93.23 |
| `60 t` until 4 ms, or 12 ms for one packet | 98.7 | 97.0 | 100 | 96.47 | 94.03 |
| And a faster link starts a probe instead of ending the limit | 98.7 | 98.5 | | 96.51 | 94.03 |
| **The same with `120 t`** | 99.6 | 98.7 | | 96.51 | 94.03 |

Ending a first limit after 200 ms without a queue gave 99.8% in the first column, but 96.05% in the fourth.

The earlier rule, which ended a limit on a link 1.3 times as fast, also fired in lasting overload. With it, Jain's index in `shallow-backhaul` was 0.925
(5 seeds; 0.3.0: 0.969), and it is now 0.979. Without any such rule, recorded radio links missed 6.74% instead of 6.53%. So it remains
for a link that the sender has filled itself (6.69%), and for one that is twice as fast (6.60%).
`OverloadTest.ShallowBackhaulIsSharedFairly` requires 0.96. With only the factor of 1.3 restored, and no wait for the drain, it fails narrowly, at 0.9595.

On 20 seeds of the scenario of 3300131, the start of traffic explains all refusals: 99.08 became 99.86%.
In that of 3400139, a real failover meets 71 ms of jitter. It stays open, at 95.6% instead of 93.5%. The suspension's new threshold gave 1.3 points, and a shorter memory of the jitter 1.6.
Cancelling a limit when an earlier packet meets under 22 ms of queue gave 0.4, but cost control as much in a fleet that starts in overload.

## Test

`RecoveryTest.FullRateReturnsWithinRoundTripsAfterDip` and `SearchSeedTest.JitterSoonAfterStartOfTrafficIsNoOverload`.

## Cost

Recorded radio links miss 0.07 points more. With even traffic on a small overloaded hop, Jain's index is 0.977 instead of 0.991.
