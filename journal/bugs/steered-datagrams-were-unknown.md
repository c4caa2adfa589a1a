# Read datagrams of a steered SO_REUSEPORT group were unknown

## Found by

A model that tested the [check for diverted datagrams](A2-diverted-behind-loopback.md).

## Symptom

If a program steered all datagrams to one of three members, 50 to 95% of them were `unknown` although they were read.

## Cause

A socket that has never received a datagram confirmed none. A lookup by `udp_diag` ignores the steering program, and so named an idle member.

## Fix

That rule applies only to a socket that is alone on its address. For a group, `ReceiverGroup` proves that every member was read.

## Test

`EgressTrackerTest.SteeredDatagramsAreDeliveredIfAnotherMemberNeverReceives`.

## Cost

A rule that starts to divert a group's datagrams after it has received one is not noticed. A first version exempted every group, so even a rule
from the start gave `delivered`, as a model that tested the fix found. Some member must now have received a datagram:
`test_datagrams_that_no_member_of_a_group_has_received_are_not_delivered`.
