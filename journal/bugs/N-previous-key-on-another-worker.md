# Relayed datagrams stayed `indeterminate` if two keys were on different workers

## Found by

A model that tested the fixes of the operator's tools.

## Symptom

With `--previous-key`, and the robot and the operator under different keys and on different workers, 23 of 23 `unknown` outcomes were unresolved.

## Cause

[The earlier fix](N-previous-key-splits-gateway.md) joined two keys only within one segment, which is of one worker.

## Fix

The keys of one state directory belong to one gateway. Now 0 of 22 are unresolved.

Still open: an archive without those segments in the state directory. Joining the keys of any directory is what [merged two gateways](N-shared-log-directory-merges-gateways.md).
Matching a leg by its peer and epoch alone was not built, because an operator's links to two gateways can have one epoch.

## Test

`RelayResolverTest.ResolvesIfLegsUseDifferentKeysAndWorkers`, whose part about the archive is expected to fail

## Cost

None
