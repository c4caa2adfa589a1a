# Heavy radio loss was taken for a hidden queue

## Found by

A model that read the changed tests. The mean of `HeavyLossOnModemIsNotTakenForShortBuffer` hid a failing seed.

## Symptom

After 5 s of 30% loss, a robot refused video for another 5 s. That happened in 16 of 300 runs with three robots, and in 1 with 0.3.0.

## Cause

The [fix for short buffers](C5-short-shared-buffers.md) repeats its reduction if a buffer has overflowed recently. One chance sign of an overflow sufficed, and each
repetition counted as the next sign. The guess that jitter misled `OverflowDetector` was wrong: without that detector, the same share of runs failed.

## Fix

A recent overflow suggests a hidden queue only while under 10% of the small packets are lost. A full buffer has room for those, and a radio link loses all sizes.
None of the 300 runs fails. Normal growth after such a reduction left 4, and not counting repetitions as overflows left 7.

## Test

The same test, which now judges each of its seeds.

## Cost

None in the two short-buffer scenarios. A buffer that counts packets instead of bytes, and has no visible queue, gets no repetitions.
