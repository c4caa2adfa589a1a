# W10: `reconcile` reports false contradictions and hides damage

## Found by

A model that tested storage.

## Symptom

After an earlier crash, a restore or an archived segment gave hundreds of `acknowledged_but_missing`. Deliveries of a
deleted segment of the sender were listed as `unknown`. One bit in a first frame lost 2,041 deliveries, reported as 117
bytes. One second of `EIO` left a `crash` that never occurred.

## Cause

Any crash between a robot's neighbouring connections counted as proof that a missing connection was lost. `received`
depended on the sender having no log at all. A connection's opening was in one frame. A failed trailer was never written
again.

## Fix

- A connection that the receiver's log lacks altogether is a contradiction only if the sender's reset reason allows a
  crash, no orderly exit lies between its neighbours, and no worker's series has a hole there. A predecessor that is
  ambiguous, or that finished without the connection, proves nothing.
- If the sender's series has a hole, a delivery without a `sent` record is `received`, unless it follows the last record
  before a crash. Without that condition, the promise check found the sends of a full disk listed as `received`.
- The next frame repeats each opening under the same number, which format 2 allows. Frames whose opening is lost count
  as corrupt.
- A segment stays open until its trailer is written.

A robot's whole first or last connection that a disk has lost stays `unverified`. No fix exists: the files equal those
after archiving the segment that had it (`LeavesConnectionOfMissingSegmentAfterCrashUnverified`). For the same reason, a
crashed run whose only segments are the newest of their workers, and are not given, still reads as a loss after an
earlier crash.

## Test

`CoverageTest.LeavesConnection*`, `ListsDeliveriesOfDeletedSenderSegmentAsReceived` and `DamagedInputTest`.

## Cost

About 100 bytes per connection and segment.

## Further triggers

A model that tested backups found two more, each with over 300 false `acknowledged_but_missing`:
- A backup was taken after a crash's recovery, and before a worker's next commit. Its trailer `interrupted` hid the restore.
  A start now also compares the file identity of each worker's newest segment.
- A backup was restored into a running log. A segment that has no trailer, although a later one exists, now counts as a partial copy,
  because the start after a crash would have added one.

The tests are `LeavesRunAfterBackupOfRecoveredLogUnverified` and `LeavesBackupThatWasRestoredIntoRunningLogUnverified`. The cost:
commits that a disk lost in a crash are `unverified` if the log is moved to another disk before its next segment.

An operator has one log per gateway, but its connections were ordered as one series, so a crash in one log seemed to explain a
segment that was missing from another (`LeavesConnectionOfAnOperatorsMissingLinkUnverified`). And holes were counted per directory, so that
an archive or a copy among the inputs turned `delivered` into `received` (`ArchiveAmongTheInputsMakesNoHoleInTheSendersLog`).

A model that tested the operator's tools restored a backup into a running gateway of eight workers. In 2 of 3 runs, only another worker wrote a later
segment, and `reconcile` reported 230 and 207 `acknowledged_but_missing`. A crash ends all workers. So a segment without a trailer is now also a partial copy if
the segment of its directory that began last has a trailer or a writer, or if only that one has its original file identity. Time alone proves nothing,
because an idle worker's segment is old at a crash too. The tests are `LaterSegmentOfAnotherWorkerRevealsRestoredBackup` and
`FileIdentityDistinguishesRestoredBackupFromCrashOfAllWorkers`. The cost: after a kill during an orderly exit, commits that a disk lost are `unverified` until the next start.
