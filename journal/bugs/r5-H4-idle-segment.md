# H4: an idle endpoint did not rewrite a replaced or deleted segment

## Found by

A model that tested the administration.

## Symptom

A backup was restored into an idle gateway's `log/`, and the gateway was killed 15 s later. 1,005 of 1,237 `delivered` datagrams had no record.

## Cause

Only a commit with records, or the exit, compared the open file with its path.

## Fix

An idle writer checks the path four times per second, as a busy one does, and then commits an empty batch. That takes the existing route: the old segment
is written again, and a new one starts. It also repeats a rewrite that has failed. A crash within those 250 ms still loses the records, because
nothing can keep a file that somebody else deletes.

A model that tested this fix found that it ended the segment sooner, so that `rm` followed by a restore replaced the finished file with its older copy. The writer now
also keeps the previous segment open after a rewrite, and writes it again over a copy of another size, also at the exit.

## Test

`LiveSegmentTest.RestoreAfterRewriteLosesNoCommit` and `IdleWriterRewritesReplacedOrDeletedSegment`.

## Cost

Four wake-ups per second for each idle log.
