# The console logged an issuer reload before it applied it

## Found by

A test that failed in 15 of 100 perturbed runs, and then got a retry.

## Symptom

A renewal that followed the log message was refused for an unknown issuer.

## Cause

The reloader logged first, and each worker got the new rules through its task queue.

## Fix

The reloader applies a change before it logs it, and a page takes the current rules with each input.

## Test

`test_renewal_keeps_the_lease_and_removing_the_issuer_ends_it` has no retry any more.
