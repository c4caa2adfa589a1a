# No takeover succeeded after all gateways' keys were replaced

## Found by

A model that tested the operator's tools.

## Symptom

16 gateways got new keys between two takeovers, and one kept its previous key. Every takeover failed after 5 s with "it is not connected to any reachable gateway".

## Cause

A list with one witness applies after 0.25 s per known gateway plus 1.25 s. The takeover's timeout ended first, and the next one began that wait anew.

## Fix

Until the robot has answered, the timeout starts again on each tick with an undecided list, for at most 15 s. The rules of membership are unchanged:
a shorter wait, or one that is continued after a restart, would give honest gateways less time to dispute a thief's list.

## Test

`test_operator_waits_for_unconfirmed_list_beyond_its_timeout`

## Cost

The first such takeover takes 5.5 s with 16 gateways. During a change of the list, a takeover of an absent robot fails later.
