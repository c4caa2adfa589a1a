# The published rate stayed above a shaper

## Found by

Runs of `adaptive_encoder` behind a `tbf`, in [2 of 10](W14-published-rate-exceeds-shaper.md).

## Symptom

The published rate stayed at about 1.03 times the shaper's, instead of 0.8.

## Cause

`ShaperMeter` needs a burst of three packets and 20 ms of the rate after its first measurement. A source that follows the published rate settles where the bucket is nearly empty.
Each frame then passes a few packets at once and queues the rest, so the link seems 35% faster, and no such burst recurs.

## Fix

Three agreeing measurements that follow a burst of two packets also limit the published rate, if their queued packets were evenly spaced.

The table is from `PathModel` with a modelled link and an encoder at 90% of the published rate. The shapers have 1.5 or 4 Mbit/s, 16 to 64 kB, up to 2 ms of jitter, and stalls or none.
The radio links have grants every 0 to 20 ms, and dip for 3 or 15 s. A false shaper keeps their rate low afterwards.

| Rule | Of 1,440 shapers: exceeded for over a quarter of the time after 10 s | Of 3,600 dips: no recovery in 10 s |
| --- | --- | --- |
| 0.5.0 | 990 | 333 |
| Four bursts of two packets | 1 | 467 |
| Three bursts of three packets | 18 | 390 |
| Four bursts of two, evenly spaced | 77 | 333 |
| **Three bursts of two, evenly spaced** | 61 | 333 |

The remaining 61 all have both 2 ms of jitter and stalls, which look like grants. The excess in the first seconds also remains: until a bucket has been emptied, it is a fast link.
The runs with a real `tbf` were not repeated.

## Test

`PathModelTest.SourceThatKeepsBucketNearlyEmptyFindsShaper`. `PublishedRateStaysBelowShaperWithDeepBucket`, which includes the start, is still expected to fail.
