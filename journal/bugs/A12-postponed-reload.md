# A12: a removed key stays authorized

## Found by

A model that tested membership.

## Symptom

While a script appended to the robots file, an operator who was removed from the operators file drove on for 22 s. After
one failed read, a removed robot stayed connected.

## Cause

A reload needed both files unchanged for two polls, and a failed reload counted as done.

## Fix

Each file has its own `PeerFileWatcher`, which compares content, and a failed reload is repeated at each poll. While a
file keeps changing, a content applies once none of the keys that it lacks has returned in four polls.

A plain limit on the wait was rejected: a script that rewrites 3,000 lines in 20 s would revoke most of the fleet. The
first version required an unchanged set of missing keys. A model that tested it broke it twice: repeated removals
postponed each other, and a rewrite that began with new keys revoked the old ones. A content that lacks the list's last
keys now counts only if the file was replaced and lacks at most eight. Removing the last keys in place, while appends
continue, looks exactly like a rewrite, and waits for a pause or `SIGHUP`.

## Test

`PeerReloaderTest.AppendsPostponeNoRemoval` and `RetriesAfterTransientFailure`. `SlowRewriteRevokesNobody` guards the
other side.

## Cost

The main thread reads both files twice a second.
