# A supervisor's request lost a race with an operator's

## Found by
A model that tested a cluster's history.

## Symptom
If an operator acquired the lease while a supervisor's request was on its way, 6 to 15 of the supervisor's commands were dropped.

## Cause
The request named the previous term, so the robot ignored it until the next one.

## Fix
A supervisor's request may name any term since the latest grant to a supervisor. It would preempt the later holders anyway, and
a delayed copy still cannot restore its own grant.

## Test
`LeaseTest.SupervisorPreemptsLeaseThatItHasNotSeenButNeverRegainsItsOwn`

## Cost
None.
