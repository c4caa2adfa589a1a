# A lease's expiry was sometimes recorded as a release

## Found by

CI, where `test_lease_continues_in_a_process_with_a_later_monotonic_clock` failed once.

## Symptom

After an operator was killed, the gateway logged that it had "released the lease", and the robot never logged the expiry. `events` lists the same records.

## Cause

`LeaseView` called the end of a lease an expiry only if the status's send time had reached its own estimate of the expiry. A status rounds the remaining time up
to a millisecond, so the estimate is up to 1 ms late. A robot that looked at its lease within that millisecond, which about 1 tick of 100 ms in 200 does, saw a lease
that had ended early. On a gateway or an operator, the send time is also only a lower bound, which widens the window.

## Fix

A release clears the session in the status and an expiry does not, so the session decides where the view knows it. That makes the robot's record exact. A waiting operator
does not know the session, and a gateway can see the next holder's status first. They take an end within 150 ms of the estimate for an expiry.

## Test

`LeaseEndTest` in `tests/takeover/lease_test.cpp`. Its four tests of an expiry fail without the fix.

## Cost

A waiting operator's message calls a release an expiry if the holder had been silent for all but the last 150 ms of the lease.
