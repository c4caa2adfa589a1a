# `events` listed one gateway's events under another's address

## Found by

A model that tested the fixes of the operator's tools.

## Symptom

After `rsync -a gN/log archive/` for two gateways, the crash and the robots of the second had the address of the first.

## Cause

[An earlier fix](N-previous-key-splits-gateway.md) took any directory named `log` for one gateway's.

## Fix

A `log` directory joins keys only if a `next-segment-WORKER` file is beside it, and no two of its segments have the same worker and index. `reconcile` uses the same rule.

## Test

`TimelineTest.SeparatesGatewaysOfSharedArchiveThatIsNamedLog`

## Cost

In a copy of only `log/`, a gateway can have two names again if no worker has used both keys.
A gateway that starts with its own key from a copy of another's state directory has the same files as one whose key was replaced. Unless a given log has its address, it is listed under the original's name.
