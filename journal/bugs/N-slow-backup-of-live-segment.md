# A slow `tar` of a live log was corrupt, and gave false contradictions

## Found by

A model that tested the operator's tools.

## Symptom

5 of 300 backups into a slow pipe were corrupt. After a restore, `reconcile` reported 137 to 429 `acknowledged_but_missing`.

## Cause

One read ended within the padding, and the next one got the commits that had replaced its rest. A corrupt copy was excused only with `--snapshot`.

## Fix

In a copy of a live segment, a frame header of zeros in the last block ends the content. That is the segment as it was at the first read.
Corruption in a restored segment causes no contradiction.

## Test

`SlowBackupTest`

## Cost

A read that ends in the first 9 bytes of the padding still gives a copy that is reported as corrupt.
