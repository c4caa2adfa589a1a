# A revocation ends only by a newer signed list

## Problem

[Six routes](bugs/r5-H5-revocations-undone.md) undid a revocation. All but the console's shared one assumption: every adopted list is newer than every stored revocation.
That holds only while the stored list is intact, signed, and accepted by the present settings.

## Options

Only the chosen ones were built. The others were decided by their failure cases.

| Question | Rejected | Chosen |
| --- | --- | --- |
| An older list after damage or an upgrade | Refuse it: a damaged digit, or a 0.4.0 list with a high version, blocks every later list. One lower bound per file: if signed versions restart at 1, no later revocation can be corrected | Adopt it, but each revocation has its own version, which a list must exceed to end it. A warning names that version |
| A list of another authority | Never compare versions, as before: removing the signer of version 8 from the settings lets version 7 of the other authority back in. Exempt only a key that the file has never had (built): a model that tested it got the same result by replacing the authority, or with a file of 0.5.0 | Always compare. A thief's maximum ends with the first list that revokes the thief's key, which is the documented procedure |
| A revocation in another file that a list has ended | Judge by the present list alone (built): a later list that only omitted the gateway revived it, in every upgraded console | A `reinstated` line with the key and the version |
| A revoked authority | Record every key up to it in the order: a merely lost key stays disabled after the settings are cleaned up. Record any revoked key: a thief revokes the spare on robots that lack it so far | Record the key if it was configured. It applies to every file and any order of the settings |
| One damaged byte | A second file: two writes that are not atomic together | Each revocation has two lines, apart from each other |
| An unreadable file | Run with the configured gateways and retry: that is the connection to the revoked gateway. Run without any gateway and retry: no more available than not running, and a second state | The start fails, and names the file. The service manager retries |
| The bound of 4,096 | No bound: a thief of an authority fills memory and disk | Keys that the endpoint has an address for are never evicted |
| The console's workers | One `Membership` under a lock: every packet reads it. Exchanging lists, as before: a worker that skips a version misses its revocations | One file. Each worker has a replica, and merges the file's text before it writes |

## What remains

- A key that the endpoint never had an address for is forgotten after 4,096 later revocations. It matters only if someone then configures that key. Bounded memory cannot hold an unbounded set.
- A gateway accepts the revocation of an authority that it no longer has if the signer is its only one. Otherwise the same input is a mistyped key, which would revoke nothing, so it is still refused, with both remedies.
- Damage to the version line of a file of 0.4.0 leaves its revocations without a version.
