# Confirmed datagrams counted as `unknown` after the last given segment of their sender

## Found by

A model that tested the operator's tools.

## Symptom

With a robot's archive and a gateway's whole log, `reconcile` listed 641 to 684 `unknown` outcomes that the application never had.

## Cause

A log without holes was taken for complete, so any delivery without a `sent` record was attributed to a crash.

## Fix

A connection that is open at the finished end of its worker's last segment continues in one that was not given. So does a connection that follows all others, unless the writer
has crashed since then or still runs. Their deliveries are `received`.

At first any finished segment counted. In a run with random faults, 326 deliveries then became `received` although all logs were given, because a failed commit also finishes its segment.

## Test

`ReconcilerTest.CountsNoUnknownOutcomeAfterLastGivenSegmentOfSender`, `OpenEndTest.ExplainsConnectionThatOnlyReceiverHasLogged`

## Cost

A sender that crashes before its first commit, or whose disk stays full until its exit, looks the same, so its last deliveries are `received` too.
The datagrams whose acknowledgement is in the missing segment, 50 in the runs above, still count as `unknown`.
