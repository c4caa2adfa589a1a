# A restored segment suspended the retention of all later ones

## Found by

A model that tested the administrator's tools.

## Symptom

After `cp` had restored the oldest segment, every later one was kept for another full period.

## Cause

A segment with an earlier modification time than its predecessor counts as misdated. The copy had the time of the copying.

## Fix

As a predecessor, a copy has the time of its last commit.

## Test

`LiveSegmentTest.RestoredCopyDoesNotSuspendRetentionOfLaterSegments`.
