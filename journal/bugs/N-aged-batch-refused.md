# A batch with an early capture time always got would-block

## Found by

A model that checked the promises on real daemons.

## Symptom

On a link that was 60% full, all batches with 150 ms left of 500 or 1,000 were refused.

## Cause

Admission counted the traffic that would pass a batch during its whole lifetime, including the part that was over.

## Fix

It counts only the remaining time. Simulated, all those batches arrive.

## Test

`FaultlessPathTest.AgedBatchIsAdmittedLikeOneWithItsRemainingLifetime`.
