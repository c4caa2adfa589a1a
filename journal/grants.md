# Grants

## The problem

Every key in the operators file could take every robot for ever. A platform had to rewrite that file on each gateway at each login, which took 1.5 to 1.9 s.
Gateways share nothing, so an operator must bring its own authorization, and a browser's page cannot hold an X25519 key of the transport.

## Where the grant travels

| Option | Verdict |
| --- | --- |
| In the Noise payload | It has 220 bytes, and a typical token has 395 characters |
| On a provisional connection | Not built. Any key would get a session, a log record and a row in the status before it had shown anything |
| **After the Request's header, under a key from the Noise payload** | Chosen. No state for an invalid one, no further round trip, and a gateway without grants ignores it. Without its base64, a token of 1,024 characters and a delegation fit 1,232 bytes |

A renewal is a takeover message on each open connection. A Request can be replayed, so its grant replaces an earlier one only with the confirmation: otherwise a replay would restore an earlier expiry.

Debian's JWT libraries, cpp-jwt and libjwt, were not tried. A token is one OpenSSL verification and two small JSON objects, and the project had both libraries. PyJWT checks both directions.

## The cost of a stranger

| Credential | Median of 2,000, µs, in 3 runs | Slowest 1% |
| --- | --- | --- |
| Refused by its claims, such as an unknown issuer | 5 to 6 | 6 to 9 |
| One signature | 121 to 122 | 171 |
| With a delegation | 236 to 237 | 306 to 388 |

`kid` selects the issuer, so the number of issuers costs nothing. The size of a packet shows whether it has a credential, so those Requests have their own queue and budget.
With the robots' queue, 900 invalid Requests delayed a robot's connection from 60 to 425 ms. With their own, it stays the same (`FloodOfCredentialsGetsBoundedWorkAndDelaysNoRobot`).

Each page has a new key. So holders are not in the shared directory or the epochs file: a worker numbers them itself, and removes each 90 s after its last connection.

## Two keys with one name

Two tabs share a grant, and the relay knew an operator by its name.

| Option | Verdict |
| --- | --- |
| The newest key displaces the other | A second tab would end a takeover |
| A suffix in the name everywhere | Robots, logs and other operators would no longer see the issuer's name |
| **A suffix only inside the gateway** | Chosen |

A gateway told the holder's session to whoever had its name, because a parked request's session may be old ([observers](observers.md)). Another key with that name now gets a digest, which only the holder recognizes. Robots needed no change.

## Who decides that a grant has ended

The operator could read `exp`, but its clock is the least reliable one. Gateways decide, and state the cause in their rejections. One gateway's clock or issuers file may be wrong,
so a takeover ends only if a rejection follows the loss of all gateways. A deadline on the monotonic clock keeps a wall clock that is set back from extending a connection.

The gateway does not release the lease for an expired holder: another gateway may still accept it. The lease therefore ends `lease_ms` later.

## Wrong guesses

- **The latest credential is the best one.** It served all later handshakes at once, so a renewal that gateways refused ended the takeover at the next restart. See [the bug](bugs/refused-renewal-ended-takeover.md).
- **A narrower grant can cancel its subscriptions.** They are soft state on other workers, and a cancellation missed some. See [the bug](bugs/holder-read-outside-grant.md).
- **A short delegation bounds a compromised console.** The console supplies the page's script, and can have later delegations signed in advance. Only the grant's expiry bounds it. The limit of 15 minutes bounds the theft of an honest console's keys.
