# A signed gateway list

## Problem

Robots [voted](membership.md) among gateways on which list was true. The rule had been repaired three times and took a page to state. It
could not protect a fleet of two, and had an [open bug](bugs/N-removed-gateway-strands-robots.md) that no rule could fix. Every robot asked every
gateway, and fetched a list from all that had it, at 128 bytes per handshake: a list that one of 128 gateways had cost that gateway 75 handshakes per robot.

Signatures had been rejected once, because they need a setting on every robot, and because a signed list can be as wrong as any other. The first is
now an upgrade step. The second is why robots still ask revoked gateways, which is safe now that a list proves itself.

## Options

Only the chosen ones were built. The others were decided by their failure cases.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which list is newer | Serial numbers, as before: after two large steps, every old signed list is newer again, and a thief replays it. The signer's clock: one wrong date blocks all later lists | A total order, with the digest as the last criterion, so that robots agree on two lists of one version |
| A successor for every version | Unbounded integers: the size limit has a maximum too. Refusing versions above a limit: then the limit has no successor | A person may choose up to 2^63 - 1. Beyond it, `sign` only counts up from the previous signature |
| A thief who signs the maximum | Any authority may revoke any other: the thief revokes the spare key first. A later key always outranks an earlier one: two administrators could not take turns. More signatures outrank fewer: one accidental second signature makes both keys necessary for ever. A list that appoints the next key: a robot that missed it cannot verify the following ones | `revoked-authority KEY`, valid only from a later key of the configuration. The position of the revoked key is the first criterion of the order, so a robot needs no further state |
| A list of another fleet with the same authority | A list must name a gateway that the robot knows: a robot that was off during a complete turnover would refuse the true list. A random identifier that robots pin on first use: a file that is generated anew would strand the fleet | The authority identifies the fleet. Fleets that share one state a name, in the list and in the settings |
| When a revocation applies | Once a listed gateway has authenticated itself, as before: a thief on the path delays that for ever | At once. A robot without a connection asks the revoked gateways for a correction every 10 s |
| What the signature covers | The file's bytes: Git or an editor changes the line endings, and comments travel to every robot | The fields, sorted. Attributes and unknown lines are verbatim strings, because a gateway must rebuild the signed bytes from the text of a later release |
| Transport | Fragments on the connection, as before: a robot whose own gateway hides the list needs a second mechanism. A standby connection for the download: it takes an epoch and the robot's one standby slot at that gateway, and a revoked, full or draining gateway cannot serve it | One query, whose answer has a stateless ticket for the robot's address. Each further request returns 16 parts, without a public-key operation. Connections carry only identifiers |
| False announcements | A signed header before the body: a thief sends a true header and a false body, so a budget is needed anyway | A budget of wasted bytes per gateway, and a back-off. One download has priority for 10 s, so a slow sender cannot block the others |
| Finding a list that few gateways have | Robots upload it to their gateways: it would spread in seconds, but so would a mistake, and a gateway would publish something other than its file | One query per 20 s, in an order that differs between robots. It reaches a robot within 20 s per gateway |

## Results

In virtual time, on the real cores, unless stated.

| Case | Votes | Signatures |
| --- | --- | --- |
| One of 128 gateways has a list: requests per robot there | 75 handshakes, on each path (real processes) | 3 packets with three paths, of which 1 is a handshake |
| The same: until every robot has it | 5 minutes | Up to 43 minutes |
| Periodic queries per robot in 10 minutes, with 128 gateways | 274, on each path (computed) | 30, on one path |
| A gateway announces a false list of 512 KiB every 10 s | Not measured | Under 1.3 MB in the first 10 minutes, and under 100 kB in the next hour |
| The membership search | Two honest gateways and one stolen key | One honest gateway. The thief has up to six keys with their addresses, and in some episodes an authority. The administrator also publishes wrong lists. 8,000 seeds passed before the two fixes below, half with two gateways at the start |

The search fails in 22, 13 and 6 of 40 seeds if the robot ignores the fleet's name, asks only members, or keeps the gateways of a revoked authority.

On real processes, `sign` takes 43 ms for 1,024 gateways, and a robot 40 ms of CPU time to download and adopt that list.

## Files of earlier releases

They are read, and not rewritten until a signed list arrives, so no code writes their format. The last generation is the directory. The keys that only
unconfirmed generations named are retired by the first signed list that omits them, because no dispute can end them any more.

A real 0.4.0 robot had saved a `revoked` line without a `retired` line: its only connection was to the revoked gateway. Such a revocation
applies at once if the robot has an authority. Otherwise it still waits for a listed gateway, because nothing could correct it.

## Finds of a model that tested it

- A mistyped `revoked-authority` revoked nothing, silently. A warning at reload was not enough, so gateways now refuse such a list. Robots still accept it, because they may have dropped the key.
- After a change of authority, the first list retired configured gateways that it omitted, like the learned ones. They now remain fallbacks, so that list must repeat the `revoked` lines.

## What remains

- An operator opens an endpoint for each gateway. With 1,022 unreachable ones, that stalled a takeover for 2 s, and then took a whole core.
- Balancing compares robot counts, so it undoes the weights.
