# A12: a removed key stays authorized

## Found by

A model that tested membership.

## Symptom

While a script appended to the robots file, an operator who was removed from the operators file drove on for 22 s. After
one failed read, a removed robot stayed connected.

## Cause

A reload needed both files unchanged for two polls, and a failed reload counted as done.

## Fix

Each file has its own `PeerFileWatcher`, which compares content, and a failed reload is repeated at each poll. A file
that keeps changing applies once it has lacked the same keys in four polls.

A plain limit on the wait was rejected: a script that rewrites 3,000 lines in 20 s would revoke most of the fleet.
During such a rewrite the set of missing keys shrinks, and during appends it does not. A rewrite that writes only new
keys for 2 s revokes the rest until it reaches them, as one that pauses for 1 s always has.

## Test

`PeerReloaderTest.AppendsPostponeNoRemoval` and `RetriesAfterTransientFailure`. `SlowRewriteRevokesNobody` guards the
other side.

## Cost

The main thread reads both files twice a second.
