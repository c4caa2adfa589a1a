# Learning the gateway list

Releases 0.2.0 to 0.4.0 decided by votes, as described here. [Signed lists](signed-gateway-list.md) have replaced that.

## Problem

A robot knew only the gateways of its configuration. With 120 robots, a fourth gateway received none, and a
gateway's previous key could not be retired before every robot had been reconfigured and restarted. Gateways share
no state, so any of them can come back with an old file or none.

## Options

These were decided by their failure cases; none has a speed to measure.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which list is newer | The file's time: a restored backup is "newer". Gateways adopting the robots' lists: one stolen robot could redirect the fleet | A version in the file, compared as a serial number, so that no typing error is the last version |
| A bad list | Keeping the previous list: two bad lists displace it. Accepting only a list that names its sender: the other eleven lines can still be wrong. Probing every entry: 36,000 handshakes per change, and a gateway that is down looks like a typing error | A list only sets preferences. Omitted gateways stay as fallbacks, and those that have answered cannot be displaced by lists |
| A leaked key | Omission, which leaves the key trusted as a fallback | A `revoked` line, which applies once the robot has authenticated a gateway of that list |
| A replaced key | Reconnecting under the new key: the gateway sees a second connection of the robot, and resets the first | The connection continues, and represents the new entry. The status counts a robot until it has confirmed a list with the new key |
| Transport | A datagram channel: it would take sequence numbers from the application, and datagrams are never resent. The handshake: too small, and connections last for days | Confirmed control messages, one fragment per round trip. The list is encrypted, because options are readable and a gateway's public key is what admits a Request to the handshake's costly part |

## Results

One run of 120 idle robot processes on loopback, on a loaded machine. No robot was restarted.

| Step | Result |
| --- | --- |
| A fourth gateway is added to the file | Every robot has the list after 2 s. Robots per gateway go from 53/30/37/0 to 32/31/31/26 in 10 s |
| A gateway restarts with a new and a previous key | Its status names all of its 26 robots |
| The new key is added to the file | It names none after 2 s, with unchanged counts |
| It restarts without the previous key | It has 26 robots again when checked after 28 s |

## One gateway must not decide

At 449e8c0 a robot believed any gateway. One that listed itself and revoked the others stranded every robot that heard it,
for good: the revocations applied as soon as a listed gateway authenticated, and the sender was one. Only deleting
`learned-gateways` on the unreachable robot helped. A stolen key could do the same on purpose. The rule "apply a
revocation once a listed gateway has authenticated" had been designed against typing errors only.

These were decided by their failure cases. Only the last was built.

| Option | Why not |
| --- | --- |
| Lists signed by an offline fleet key, if one is configured | A fleet with default settings would stay exposed |
| Mandatory signatures | Every robot needs a new setting before it learns anything, and that is the change that lists exist to avoid. A signed list can be as wrong as any other, so robots would still have to ask revoked gateways for a correction |
| A fleet key that robots pin on first use | In a fleet that has none yet, one stolen gateway key pins the thief's, which is worse than before |
| A list never revokes a configured key | The key that most needs revoking is usually a configured one |
| A list may revoke only a minority | Two lists in a row revoke everything |
| Contact revoked gateways when nothing else answers, and believe their newer list | A revoked key then reinstates itself |
| A list applies only once two gateways publish it | A fleet of two that loses one machine could never learn its replacement. Confirming by a timeout would let an attacker on the path make a list final |
| **Two gateways confirm a list; silence lets it apply, but only until a dispute** | Chosen. It needs no setting, and a stolen key gains nothing that outlasts its control of the robot's paths |

The question costs one Request with the epoch 0, and the gateway keeps no state. The answer is an ordinary authenticated
rejection with the list's version and digest. The sender of the list is the first witness, so a change normally costs one
query per robot. The same digest lets a gateway notice that its file was edited without a new version.

A key that the list revokes is no witness for it. Otherwise one wrong file on all gateways, which revokes all but one of
them, would be final, and could be corrected only through that one.

## Four gaps in that rule

| Gap | Rejected | Chosen |
| --- | --- | --- |
| A gateway counted twice if the robot knew its current and its previous key under differently spelled addresses | Comparing resolved addresses: a gateway can have several. Naming the current key in the answer: a thief with both keys lies | Two witnesses must come from one set, the configuration or the latest confirmed list. Each names a gateway once. A gateway that only older lists name can still dispute, and no longer confirms. That also ended a removed gateway's power to confirm a list alone in a fleet of one |
| In a fleet of two, a revocation had only one witness, so it stayed unconfirmed, and the thief could undo it at any later time | Confirming after a time without dispute: a thief does the same while the other gateway is down | A key counts for its own revocation, if the list revokes no other key of that set. The administrator still has the stolen key, and the thief cannot make the other gateway agree |
| A robot received lists only from its own gateway, so the robots of a stolen key never heard of the revocation, in a fleet of any size. Found by reading | Regular queries: they return only an identifier, and moving to the gateway with the newest one lets one key attract every robot | Standby sessions carry lists too, and every robot opens one for 3 s every 5 minutes. Computed for 3,000 robots: 10 handshakes per second and 30 more sessions in the whole fleet |
| An operator that confirmed a revocation before its robot closed the link that carried the commands | A planned move before the revocation applies: the revoked gateway would decide how long it takes | An endpoint without another gateway keeps its connection for 3 s. The robot leaves at once |

The last one was simulated with 18 takeovers on three gateways, of which one is revoked, and three seeds. The longest time without a
command was 580 to 674 ms, and is now 80 to 93 ms. On real processes, four runs each gave 361 to 541 ms at 0c16164, and 95 to 115 ms now.

## A series of lists

Each new list replaced the proposed one and its answers, and a gateway sends a list only once per connection. A revoked gateway that
published a new version every 100 ms therefore kept 3 of its robots for the whole test of 5 minutes, at a round trip of 120 ms.
Now a list waits until the proposed one is decided, and each gateway has one entry in that queue. The price is that a correction
which follows a wrong list at once waits up to that decision, 2 to 5 s. It disputes the wrong list meanwhile.

Rejected by reasoning: ignoring the lists of a key that the proposed list revokes, because the thief's list can revoke the others;
and a rate limit per gateway, which only makes the displacement less likely.

## Generations

The twice-patched rule failed in six more ways (`bugs/A11-one-key-controls-robot.md`). A random search over the invariants in
the guide of that time found a violation in 115 of 200 seeds, so the rule was replaced, along with the queue and the periodic standby above.

| Problem | Rejected | Chosen |
| --- | --- | --- |
| A robot that knows only one surviving key can never confirm, so its witnesses stay the dead and revoked ones | Making the list final after a time, or once its own gateways agree: a thief with two keys of his own then needs one short interception. Letting the surviving key hold off the revoked one: the thief wins at its next restart | A stack of generations. The new gateways vote on later lists, and two voters of an earlier generation can always end the later ones |
| What ends an established generation | Any two earlier keys that dispute it: the thief's permanent dispute and an honest gateway that is a second ahead in a rollout are two | Two that publish the *same* list. A thief can only join an honest gateway's list |
| Confirming a list also confirmed the gateways of earlier unconfirmed ones | | The confirming generation adopts the list itself |
| Lists displace each other, and disputes never end | Expiry by age: every tunnel would let a disputed list apply | All published lists are judged at once. An answer expires after three missed queries, between which another gateway answered |
| The robot's gateway can disturb the standby that carries a second list, and the standby's gateway may be the stale one | Ignoring migration offers during the check: false alarms do the same. Leaving a gateway that seems to withhold a list: a slow rollout would interrupt takeovers | Queries return the list in parts of 128 bytes, and go to all gateways. Computed for 3,000 robots and 12 gateways: 11 queries per second, gateway and path |

The price: one returning gateway no longer frees a robot from a thief who has established a list with two keys of his own. The robot sees
the same packets as when a revoked key returns after the fleet has moved on, and only in that case does it reach two honest gateways.

## What remains

With two gateways A and B, a thief who has B's key *and* receives B's packets cannot be defeated by any rule. Suppose that A publishes
"revoke B", and B then publishes a newer "revoke A". Either the thief has B and imitates an administrator who repairs A's list, or he has A and the
administrator repairs it. The robot sees the same packets in both cases, and must drop B in the first and keep it in the second. The
rule lets the newer version win, so that a wrong list can always be repaired. Breaking the tie needs a third key, and a configured spare
gateway is one without any new mechanism. Signed lists would be another, with a new setting and a signing tool.

If the list reaches the operator's gateways more than 3 s before both of its robot's, the commands still stop until the robot has it.
