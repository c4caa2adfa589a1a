# The published rate exceeded a shaper

## Found by

Runs of an earlier release behind a `tbf` of 1.5 Mbit/s.

## Symptom

In 3 of 10 runs, the published rate exceeded the shaper's for a moment.

## Cause

One or two stray measurements, as a stalled host causes them, discarded a shaper that had been measured only a few times.

## Fix

The bound on the published rate outlasts two stray measurements in a row.

## What remains

`adaptive_encoder` ran for 50 s behind real `tbf` shapers of 1.5 Mbit/s in all, with `latency 200ms`, on a busy host. The table counts the runs in which the
published rate exceeded 1.5 Mbit/s after the first 10 s.

| Paths, and bucket of each | With the fix | 0.3.0 |
| --- | --- | --- |
| One, 1.6 kB | 0 of 10 | Not run |
| One, 16 kB | 0 of 20 | 0 of 10 |
| Two, 16 kB | 0 of 20 | 0 of 10 |
| One, 32 kB | 2 of 10 | 0 of 10 |

These runs did not reproduce the symptom on 0.3.0, so they do not confirm the fix. They show two other ways, which are open:

- With a bucket of 16 or 32 kB, every run of both builds exceeded the shaper within its first 8 s. Until a bucket has been emptied, it looks like a fast link.
- In the two runs of the table, the rate stayed near a median of 1.53 Mbit/s, with a maximum of 1.65, and no datagram was missed. The encoder uses 90% of that, which
  presumably no longer emptied the bucket for a second measurement. No fix was tried.

## Test

`ShaperMeterTest.RateLimitOutlastsTwoStrayMeasurementsButNotThree`. `PathModelTest.PublishedRateStaysBelowShaperWithDeepBucket` is expected to fail.

## Cost

The published rate finds a shaper's new rate two measurements later.
