# E4: `reconcile` reported false contradictions

## Found by

A model that tested the administration. The extended `SubsetTest` found the last two rows.

## Symptom, cause and fix

| Input | Cause | Fix |
| --- | --- | --- |
| A gateway ran with a spare state directory between a crash and its restart | A connection that no segment mentions counted as lost in that crash | The inference is deleted, and the result is `unverified`. No log proves which state directory served a connection |
| A restored backup on a file system without creation times | The identity was then only the inode number, which is reused | The file handle, which has the inode's generation |
| A damaged last frame, beside an intact copy | It passed for a torn tail, whose bytes counted as intact | Copies are ranked by their valid frames. A finished segment has no torn tail and no padding, so either is corruption |
| A damaged copy alone | Its missing records were blamed on the writer's disk | Only the original file's damage supports a contradiction |
| A damaged writer record | The segment passed for an old format's, so `events` listed its crash twice | Only segments before version 4 count as runs of their own |

## Test

`SubsetTest`, now with spare directories (seeds 20 to 31) and damaged copies, `CoverageTest.DamageToLastFrameOfFinishedSegmentIsCorruption` and `FileIdentityTest`.

## Cost

A disk that loses the synced writes of a whole connection now gives `unverified` instead of a contradiction. Proof would need the gateway to state its run in the handshake.
Without creation times and file handles, as on ramfs, no file is provably an original, so `events` lists no crash. Without creation times alone, that holds for a crash of 0.5.0 just before the upgrade.

## What remains of K12

A rolled-back disk has the same bytes and file identities as one that lost synced writes, so only `--snapshot` can tell them apart. `cp` over a live segment destroys the
only copy of its records; keeping a second would double the writes.
