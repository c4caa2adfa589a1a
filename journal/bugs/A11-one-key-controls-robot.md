# A11: one key or one wrong list controls a robot

## Found by

A model that tested membership. The disturbed standby (K14) had been found by reading, and was first shown by the test below.

## Symptom

With three working gateways, a revoked key got its robot back, a thief hid his revocation or kept a robot after a short
interception, and one wrong list redirected or stranded a robot. The status counted an unconfirmed list as learned.

## Cause

- Only the configuration and the last confirmed list supplied witnesses. With fewer than two of them left, that never changed.
- A proposal was a copy of the unconfirmed directory, so confirming it confirmed a thief's earlier gateways.
- There was one proposal at a time, and a gateway sends a list once per connection.
- Answers never expired, and after a restart the core had no address for the witnesses that the list in use had revoked.
- A second list came only over a standby, always at the same gateway. False alarms from the robot's own gateway ended its handshake.
- The robot announced the list in use.

## Fix

The rule was replaced by generations, and the periodic standby by queries that can fetch a list. `../membership.md` has the
options. The robot announces its confirmed list. Each generation has its own share of the core's gateway table.

## Test

`tests/membership/membership_search_test.cpp` runs real cores through random list changes, restarts, partitions and thefts. The old
rule violated an invariant in 115 of 200 seeds: 71 kept a foreign or revoked key, 37 had another list, 6 connected to a forbidden key, and 1 left
the fleet's list again. The new rule passes 4,000. `GatewayCannotHideItsRevocationByInterruptingSearches` failed before the fix too.
`ListIsNotAnnouncedWhileItsOwnGatewaysCanUndoIt` covers the status.

## Cost

Each robot sends one query per gateway and path every 280 s, instead of one standby connection. A list that a thief has established with
two keys of his own now ends only when two honest gateways answer, where one was enough.

## A late confirmation forgot revocations

A model that tested this fix found that a generation which confirmed a list dropped the revocations of the later ones. Once the fleet's list
omitted the `revoked` line, the revoked key could repeat that list, confirm it with the one surviving gateway, and return as a fallback. The confirming
generation now keeps those revocations, behind its own. The search now drops `revoked` lines too: 41 of 2,000 seeds failed before, and none does now.
It also checks that one reachable honest gateway keeps a thief's own keys out. `LateConfirmationKeepsRevocationsOfKeysThatItsListOmits` is the short case.

The price is that a thief's revocation of an unlisted key, such as a spare, outlasts his list until a list names that key. The robot cannot tell
that case from the first: in both, a key that a later generation has retired confirms a list that omits it.
