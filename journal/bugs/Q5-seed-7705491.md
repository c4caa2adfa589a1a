# Q5: search seed 7705491 did not recover

## Found by

The operator search, on a branch that never landed.

## Symptom

Under 99% was delivered in the last second. That seed passes on 0.3.0, but its scenario fails there with 19 of 1,500 other seeds.

## Cause

No fault outlasted its end. In the three traced runs, 4 ms of jitter and an even stream made the gateway take a link of 20 Mbit/s for 0.45, and it refused datagrams.
The original run cannot be repeated, so this is its probable cause.

## Fix

The repair of the link meter under jitter. With it, none of the 1,500 runs fails, against 17 just before.

## Test

`SearchSeedTest.RateThatJitterHasDistortedLosesNothingAfterMove`, whose second seed has the same cause.
