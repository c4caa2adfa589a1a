# Revocations from other gateway files never ended, or were lost

## Found by

A model that tested the operator's tools.

## Symptom

Each in 2 of 2 runs, after an operator had changed its set of configured gateways:

1. One gateway had published a wrong list of version 1000 for 7 s. The operator never again contacted a gateway that this list revoked, although all gateways confirmed a correct version 2.
2. Version 3 named a key again that version 2 had revoked. With only that key configured, the operator contacted nobody.
3. An obsolete `learned-gateways` was zeroed. The operator ignored `learned-gateways-2`, and took a lease through a revoked key.

The first two were regressions of [the fix for two fleets](N-operator-drives-other-fleet.md).

## Cause

1. An inherited revocation was final whatever its list's status, and one gateway chose the version that would end it.
2. Only the present list of the selected file could end it, and nothing recorded that. So it also returned when a later list omitted the key.
3. The search ended at the first file without gateways.

## Fix

An inherited revocation has its list's status, and ends by as many gateways as could undo that list in its own file. Each generation
records the revocations that it has ended, by key, version and status, so that a dispute during a rollout does not cancel the confirmed revocation, and a
thief's record ends with his generation. The confirmed generation of any file ends a revocation for the others. The store lists the directory, and
an operator prefers the file with its recorded configuration to a damaged one.

Rejected by reading: inheriting only from the first generation. An endpoint with one of two configured gateways out of service keeps all its lists in an established one.

## Test

`OperatorStoreTest` in `tests/api/gateway_store_test.cpp`. Six of its cases fail without the fix, and two check that it ends no revocation too early.

## Cost

`learned-gateways` has a new kind of line, which earlier releases ignore. A file that missed the list which named a key again keeps
the key revoked. If it then learns a later list that omits the key, the other files inherit that revocation anew, and lose a fallback.

## Further triggers

A model that checked this fix found three more, each in 2 of 2 runs. The first was a regression of it.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A staging fleet's old file of version 50 ended production's revocation of a key that had moved, for every new configuration | Versions of different fleets were compared | Only a recorded end counts for other files, and only if the two lists share two keys |
| A damaged obsolete file stranded a robot with an intact second file | Only operators preferred an intact file | Robots do too |
| Damage to a file ended its revocations for a file with an older list | Its version became 0, so every list was newer | Its readable version counts. Without one, no list is newer |

The tests are `ListOfAnotherFleet*`, `ListFromBeforeRevocation*`, `IntactFileTakesPrecedence*` and `RevocationOfDamagedFile*`. The cost: if a correction
also replaces all but one of the other gateways, each configuration must learn it by itself.
