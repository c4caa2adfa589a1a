# Which robot a takeover belongs to

A second robot with a copied key took 598 of 600 commands, and swapping two keys in the robots file redirected
248 of 250. The operator followed the name and the greater epoch. The difficulty is that a restarted daemon
should keep its operator, even with an empty disk, while a copy must not.

| Identity | Restart | Copied key | Copied disk | Swapped keys |
| --- | --- | --- | --- | --- |
| The public key | Kept | Confused | Confused | Distinct |
| A random number in the state directory | Kept, unless the disk is empty | Distinct | Confused | Distinct |
| A random number per process | Lost | Distinct | Distinct | Distinct |
| That, and a hash of boot identifier, host name and state directory's location | Kept, unless the host reboots | Distinct | Distinct | Distinct |

The first three were rejected on paper. In the fourth, the lease is bound to the process. The hash only permits
a successor, once the first process is silent and unless both were ever seen running, because virtual machines
from one snapshot can share all of its inputs. A reboot cannot be told from a copied image, so it ends the
takeover: one command for the operator is cheaper than a command at the wrong robot.

Now the copy gets 0 of 600 commands. The original gets all 600 if the two are at different gateways, and 302
and 312 in two runs with a single gateway, where they displace each other.

An identity message on every connection would let a gateway detect copies by itself, but would give each
library gateway a datagram on channel 255 and shift the sequence numbers of robots without operators. A robot
whose newest connection is reset as `superseded` has the same proof, and tells its gateway only then.

Acquisition takes one more request interval and one more round trip, for the queries. They also measure the
age bound over both legs, so a takeover that cannot work is refused before it disturbs anybody.
