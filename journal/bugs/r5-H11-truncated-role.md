# H11: a half-written operators file made an observer a driver

## Found by

A model that tested the administration. Another found the second symptom.

## Symptom

A rewrite that stopped after `bob KEY ` applied without an error, and bob commanded a robot. Conversely, a valid file without a final line break that kept
changing revoked its last key for 11 s.

## Cause

Both rules for an unterminated last line were absolute: the update trusted any that parsed, and the watcher of a changing file cut off any.

## Fix

At a reload, an unterminated, changed entry without a role is invalid if it ends in a space, or if its name or key is an observer's. Only the latter marks the file as truncated: a file that is cut after a new key has the bytes of one that removes the later entries, and a revocation must not wait.
Models that tested two earlier rules broke both: refusing every final space blocked the revocations of a generator that writes empty roles, and exempting such files let a new observer drive. The watcher keeps a last line with a whole key, unless it is a new
operator's without a role. A new key that is cut exactly at its end has the bytes of a valid file without a final line break, so no reader can refuse only that one.

## Test

`InvalidPeerFileTest.FileThatEndsBeforeRoleMakesNoObserverDriver` and `PeerReloaderTest.ChangingFileWithoutFinalLineBreakKeepsItsLastKey`.

## Cost

A new driver on an unterminated last line that ends in a space waits for the line break. A start has no previous entries, and takes the line as it is, as 0.5.0 did; otherwise
a file that reloads would prevent the next start.
