# The published rate exceeded a shaper

## Found by

Runs of an earlier release behind a `tbf` of 1.5 Mbit/s.

## Symptom

In 3 of 10 runs, the published rate exceeded the shaper's for a moment.

## Cause

One or two stray measurements, as a stalled host causes them, discarded a shaper that had been measured only a few times.

## Fix

The bound on the published rate outlasts two stray measurements in a row. This was not measured behind a real `tbf`. A bucket that the traffic has never emptied remains invisible.

## Test

`ShaperMeterTest.RateLimitOutlastsTwoStrayMeasurementsButNotThree`.

## Cost

The published rate finds a shaper's new rate two measurements later.
