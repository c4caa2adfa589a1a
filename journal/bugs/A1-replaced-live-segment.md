# A1: `delivered` without a record after a live log is moved

## Found by

A model that tested storage.

## Symptom

After `mv log /big/log && ln -s /big/log log`, or `rsync -a` of a backup into `log/`, 1,200 of 1,200 later datagrams
were `delivered` and in no file. After a running gateway's state directory was renamed, a second gateway could start in
the recreated one.

## Cause

The writer checked that the segment's path existed, not that it led to the open file, and only before a commit. The
state lock stayed on the renamed directory.

## Fix

- Before a commit, the writer compares device and inode with the path, and size and modification time with its own last
  append. A difference starts a new segment.
- After the sync it compares the path again, and otherwise fails the commit. Writing that batch again was rejected:
  after a rename both files would have it, which reads as `delivered_twice`.
- A move between disks copies first and unlinks later, so commits in between are confirmed and only in the unlinked
  file. The writer still has that file open, and writes it back under its name. A deletion looks the same, so a deleted
  current segment returns too.
- Before each new segment, the lock moves to the directory that has the path now. If another endpoint has it, commits
  fail.

The previous segment is written back too, because a rotation can fall into the move. A move that outlasts a whole
segment can still lose that one: `mv` deletes what it never copied. Keeping more descriptors only raises the bound, and would
keep a deletion from freeing a full disk, so the manual names a safe command.

A model that tested backups showed that an overwrite during the sync became the expected version, so that 590 of 590 later
datagrams were `delivered` with no readable record. The version is now read before the sync and compared after it. If only the
modification time differs, as it may on a network file system, the appended sectors are read back (`ChangeDuringSyncTest`).

Records that somebody overwrites in place cannot be restored. Small state files are still written by path while another
endpoint has taken a renamed directory's path.

## Test

`LiveSegmentTest` in `tests/log/live_segment_test.cpp`. `StartsNewSegmentWhenLogDirectoryWasDeleted` now also expects
the deleted segment's record.

## Cost

Seven `stat` calls per commit instead of one `access`, on the log's thread.
