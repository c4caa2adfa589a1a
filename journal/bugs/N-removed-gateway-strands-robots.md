# A removed gateway that runs again can strand robots

## Found by

A model that tested [an earlier fix](A11-newer-list-disputes-its-predecessor.md).

## Symptom

List 1 has the gateways A and B. B is removed, and list 2 has only A, at a new address. B then runs again with list 1. Robots return to list 1 and
to B. When B stops, they have no connection, although A runs.

## Cause

List 2 has one witness, so it is unconfirmed. B's dispute ends it, and the robot forgets the address that only it had.

## Attempt

A dispute kept, as fallbacks, the addresses at which a key of the earlier list had authenticated itself. The robot then returned to A, and the
membership search passed 2,000 seeds. But it also returned to a thief who had lost his interception, so the change was not kept. The search
misses that, because its safety invariant is about keys, and says nothing while no honest gateway is reachable.

## Every fix helps a thief

| Step | A has moved | A's key is stolen | The robot receives |
| --- | --- | --- | --- |
| 1 | B is stopped | B is down | Nothing from B |
| 2 | A publishes list 2 at its old address | The thief intercepts that address, and publishes list 2 | List 2, under A's key |
| 3 | A runs only at the new address | The thief runs there and loses the interception. The administrator stops A | Answers under A's key from the new address only |
| 4 | B runs with its old file | B returns | List 1 from B |
| 5 | B is stopped | B is down again | Nothing from B |

The thief has all of A's secrets and can run the same program, so the robot receives the same packets in both histories, whatever it asks and
wherever. Any rule therefore contacts the new address after step 5 in both or in neither. In the first history, that is the fix. In the second, it hands the
robot to a thief who intercepts nothing, after an honest gateway had freed it. Delays, limits on attempts and checks of A's old address change nothing, because they
too have the same results in both.

So this is a choice between two failures. The administrator can repair the first at any time, by running B with list 2. The present rule keeps that one.
Only a witness that the thief lacks separates the histories: a second gateway with list 2, or a spare key.

## Test

`DisputedMoveTest` runs both histories on real cores. `ThiefNeedsAnotherInterceptionAfterDispute` passes, and `RobotReturnsToMovedGatewayAfterRemovedOneStops`
is expected to fail, like `RemovedGatewayWithOldListDoesNotEraseAddressOfTheOther`. The attempt reversed all three results.

## Fix

[Signed lists](../signed-gateway-list.md). The two histories now differ in who has signed list 2, and `DisputedMoveTest` runs both.
