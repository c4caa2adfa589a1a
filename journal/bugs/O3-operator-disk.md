# O3: an operator's disk stops a takeover

## Found by

A model that tested storage.

## Symptom

When a gateway was added, a stalled disk stopped the commands for 5.1 s, and a read-only one prevented the link for
good. With slow syncs, a start with 12 gateways timed out.

## Cause

The packet thread opened each link, which created and locked a directory, recovered its log and stored an epoch.

## Fix

An operator's endpoints open with `DiskAccess::deferred`. They need no lock below the operator's own, the log's thread
recovers the segments, and the first epoch is stored as the later ones are. Until then, the wall clock and the gateway's
history keep a link's epochs increasing.

## Test

`tests/e2e/test_operator_storage.py`.

## Cost

None.
