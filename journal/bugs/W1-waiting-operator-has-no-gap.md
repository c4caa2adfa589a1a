# W1: an operator that has waited gets no gap for that time

## Found by

A model that recorded histories, in 2 of 5 runs.

## Symptom

A preempted operator was restarted and waited for the supervisor. Its client got `Connected`, and seconds later the first datagram, without a gap for those in between.

## Cause

Gaps before the first grant were suppressed, since those datagrams are not relayed to this operator, and each status would cause one.

## Fix

An operator that has waited for another holder gets them as one gap, just before its stream starts. One that gets the lease at once, or preempts, still starts without a gap:
its `Connected` precedes the stream by about a round trip, and every takeover would otherwise begin with a loss.

A second model found that the first version left out channels which the holder did not read. While an operator waits, skipped numbers now count too.

## Test

`PreemptionTest.OnlyOperatorThatHasWaitedForAnotherStartsWithGap`, `PreemptionTest.GapOfWaitingOperatorIncludesChannelsThatHolderDoesNotRead`
