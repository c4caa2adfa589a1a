# Small datagrams with long lifetimes were paced far below their link's rate

## Found by

A model that checked the promises, as a lead from the simulator.

## Symptom

Without a fault, on a distant path with 15 ms of jitter, 40 to 75% of a flow of 100-byte datagrams arrived beside rare ones with a short lifetime. 0.3.0 has over 99%.

## Cause

The queue budget that leaves a short lifetime its slack also applied to a link that only small packets had measured, whose rate is mostly noise. Of five
rules that were disabled in turn, only this one changed the result.

## Fix

That budget needs a measured link. Simulated, the flows have 97.6 to 100%. A floor of four times the jitter for the budget left the worst one at 67 to 73%.

## Open

The same flows as commands of an operator have 96% instead of 73%, against 99.9% in 0.3.0. A related lead has 94% for relayed flows with long lifetimes beside a primary with 60 ms of jitter, and 100% in 0.3.0. None of the five rules causes that.

## Test

`FaultlessPathTest.SmallDatagramsAreNotPacedAtUnmeasuredRateBesideShortLifetime`.
`OpenSenderIssueTest.RelayedLongLifetimesAreNotOvertakenOnPrimaryWithHeavyJitter` is expected to fail.
