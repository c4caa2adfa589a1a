# A gateway's newer list stranded its robots

## Found by

A model that tested the operator's tools.

## Symptom

One of two gateways was removed, the other moved, and a replacement was added. 11 of 18 robots and operators returned to the first list, whose addresses
were dead, and saved that. The fix of A11 caused this.

## Cause

A query returns a list's identifier before its text. Without the text there was no proposal, so the answer disputed the unconfirmed list in use, which had the
gateway's only valid address. A rollout that had reached only one gateway at the decision time did the same.

## Fix

A member of the list in use that publishes a newer one disputes nothing while the text is missing. A dispute returns only to a generation that has
the disputing gateway's address. A thief gains nothing by that: an honest gateway still disputes from its established address.

The first version applied the second rule to newer lists only. Another model stranded 18 of 18 robots with an older list and with a second move.

## Test

`NewerListOfMemberIsNoDisputeWhileItsTextIsMissing`, `DisputeKeepsTheAddressOfItsGateway` and `UnfinishedRolloutDoesNotUndoUnconfirmedList`. The membership search passes 1,000 seeds.

## Cost

If a thief's unconfirmed list names an honest gateway that has a newer list, it ends about 2 s later.
An honest gateway that the robot reaches only at an address from a thief's list cannot dispute that list. The thief could have omitted the address anyway.

## Open

If the removed gateway runs again with its old list, its dispute still erases the other's new address, as in 0.3.0. [Every fix of that helps a thief](N-removed-gateway-strands-robots.md).
