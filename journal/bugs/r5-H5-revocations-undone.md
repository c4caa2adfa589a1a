# H5: revocations were undone

## Found by

Models that tested the administration, and followed other reviews' leads.

## Symptom

A revoked gateway got traffic again after an older signed list met a file of 0.4.0 or a damaged one, after an operator's `--gateway`
settings changed, in a console's new worker, after one start with an unreadable file, and after 4,096 later revocations. A gateway whose settings
no longer had a revoked authority did not start.

## Cause

A revocation had no version of its own. It was protected only by the stored list, so whatever made that list unusable let any list end it.
An authority's revocation existed only inside that list. Each console worker had its own file, and a read error counted as an empty file.

## Fix

See [revocations.md](../revocations.md).

## Test

`RevocationSearchTest` (40 seeds of lists in any order, restarts, settings, replicas, damage and unreadable files), four new tests of `MembershipTest`,
and `GatewayStoreTest.RevocationOfAuthorityAppliesToEveryFile`.

## Cost

An unreadable `learned-gateways` prevents the start. A revocation takes 130 bytes of the file instead of 53.
