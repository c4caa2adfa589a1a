# A removed gateway delayed every takeover

## Found by

A model that tested the operator's tools.

## Symptom

After a gateway's line was deleted and it was stopped, each takeover started after 0.84 s instead of 0.2 s, for good.

## Cause

An omitted gateway remains a fallback with a link, and a takeover [waits for each link's first connection](A4-commands-reach-copy-of-robot.md).

## Attempt, undone

The takeover did not wait for the first connection of a gateway that a confirmed list omits, which gave 0.15 to 0.27 s. But it could then start although a copy of the robot
was at that gateway. Robots still use an omitted gateway as a fallback, so the wait is the price of finding copies, and the changelog lists it as a cost.
