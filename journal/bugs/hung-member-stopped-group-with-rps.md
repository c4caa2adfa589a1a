# With RPS, a hung member still stopped the others without udp_diag

## Found by

The model that fixed the [case without RPS](hung-member-stopped-group.md).

## Symptom

When one of three members stopped, each robot of the other two had 99 of 500 datagrams `delivered`, which were those before the stop.

## Cause

With RPS on the loopback device, a datagram can arrive after the listing that ends its trial, so there were no trials.

## Fix

A trial that leaves the stalled members unchanged is confirmed by another listing at least 20 ms later. Until then the flow stays stopped. The proof of
such a flow's reads also ignores the listings of those 20 ms. A notice is no trial, because it could be dropped unnoticed.

A trial that is not confirmed is repeated after a doubling backoff, which depends on the flow's port. With the same backoff for all flows and
every arrival late, the hung member's flow spoiled each trial, and a healthy one sent 9 of 1,000 datagrams.

The healthy robots then had 479 to 484 of 500. With three workers, one still had 99, probably because another worker's trial coincided with each of its own.
So the repetition after a failed trial now depends on the port too, by up to 50 ms. A spread over 1 s left 393 to 403 `delivered`, because each change of the hung
member's queue spoils the pending proofs of the others. With 50 ms, six robots had 465 or 466, and one had 176.

## Test

`StalledMemberFilterTest` and `ReceiverGroupTest.ListingBeforeDelayedArrivalProvesNothing`. `OtherWorkersSendDuringTrialDoesNotStopHealthyFlow` is expected to fail.

## Cost

One more listing per trial, and one old datagram in the hung socket for each repetition.
