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

## What remains

A robot tries fallbacks in rendezvous order between the members, not by how recently they answered. The test with two
lists of 12 wrong gateways each takes 5 s, most of it to find the one fallback that works.

Every gateway is trusted with the list, as it is with the robots' commands. A list signed by an offline key would
remove that trust, but needs a new setting on each robot.
