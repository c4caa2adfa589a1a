# A log error outlived its fault

## Found by

A model that checked recorded histories.

## Symptom

A gateway's status said "cannot write the log" for over 45 s after its disk was repaired, while robots were connected.

## Cause

Only a later commit cleared the error, and a worker whose robots had left made none.

## Fix

After a failure, an idle writer commits an empty batch once per second, and that batch is really written.

## Test

`LogWriterTest.IdleWriterNoticesThatTheDiskWorksAgain`

## Cost

One segment without records after the repair.
