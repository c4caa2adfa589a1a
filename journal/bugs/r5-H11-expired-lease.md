# A page drove again without a click after its lease had expired

## Found by

A model that tested the console.

## Symptom

After a gateway's pause of 10 s, the page had the lease again, and W gave throttle.

## Cause

A page's operator continued its takeover after an outage of any length, as a native operator does.

## Fix

`LeaseClient` asks its host whether an expired lease resumes, and a console's says no. The takeover then ends and releases the lease. Reacting in the session to the state `pending` would have missed a paused console, whose lease expires and resumes within one status.

So an outage that is longer than the robot's lease, by default 3 s, now costs the driver a click.

## Test

`LeaseClientTest.ExpiryEndsTheTakeoverOfAHostThatDoesNotResume` and `test_expired_lease_ends_the_takeover`
