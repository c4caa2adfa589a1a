# A link that sped up passed for a shaper

## Found by

CI, where `test_two_cameras_share_a_slow_link_and_recover` failed once.

## Symptom

After a link went from 1 to 20 Mbit/s, the published rate stayed at 0.8 Mbit/s for over 30 s, in about 1 run of 200 on a busy host.

## Cause

`ShaperMeter` sums the packets that had to wait, until they cover 40 ms plus a multiple of the jitter. A sum from the slow link was left incomplete. Seconds later, the jitter
had fallen, and one packet behind a stall completed it. It agreed with the old rate, and the fast link's traffic counted as the burst before it.

## Fix

A burst that follows over half of a measurement counts for the next one.

Refusing only a fast packet as the last one was not enough: a stall makes that packet slow, and 1 of 369 runs still failed.

## Test

`ShaperMeterTest.LinkThatSpeedsUpDuringMeasurementIsNoShaper`.

## Cost

A real shaper can take one more measurement to recognize.
