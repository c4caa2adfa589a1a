# Learning the gateway list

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

## What remains

With two gateways, a thief's list and the administrator's cannot be told apart. A newer version then wins the dispute, so that
a wrong list can always be repaired, and the robot falls back to its last confirmed list, which may have the stolen key.
