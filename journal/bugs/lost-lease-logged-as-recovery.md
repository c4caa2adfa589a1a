# An operator logs a recovery although no command arrives

## Found by

A model that tested grants in the field.

## Symptom

8 s after all gateways were killed in a takeover, the operator logged "the commands arrive again", between refusals as `not_lease_holder`.

## Cause

Without the lease, no command counts as missed, so the share of misses fell to zero. The reporter took that for a recovery. It did the same if the application had stopped sending.

## Fix

The operator logs the end of the misses only while it holds the lease, and the message no longer claims an arrival: "the commands are no longer missed".

## Test

`RecoveryLogTest`
