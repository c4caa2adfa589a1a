# A wall-clock step extended or shortened deadlines

## Found by

A model that tested the protocol core through the library.

## Symptom

With `stated_clock_error`, a step of 40 ms during a stall made `receive` return datagrams up to 38 ms late. With unequal stated errors
it needed no stall, and a step within the statement ended delivery on a long path.

## Cause

Each end inferred a step of either clock from two consecutive samples of the peer, with its own error as the tolerance. One delayed packet erased the
previous sample, and the peer's error was unknown.

## Fix

Each endpoint compares its wall clock with its own monotonic clock (`path::WallClock`), which needs no packet and uses the right tolerance. After a step
beyond its statement, its bounds on the true time cover the clock both before and after the step. That lasts across connections, and needs no change of the wire format.
A step of 5 s or more is not added, since the check against the round trip rejects such an error, and a clock that is first set after the start should keep its benefit.
A negative `stated_clock_error` is now an error.

A model that tested this stepped a clock by -10 s and back to -40 ms. Both steps were ignored as evident errors, and 58 of
318 commands were late. Steps now add up, and count from the nearest earlier setting (`WallClockBoundsTest`).

## Test

`StepDuringStallOfTheLinkCausesNoLateDelivery`, `StepWithinTheErrorOfThePeerCausesNoLateDelivery` and `StepWithinTheGreaterOfTwoErrorsKeepsFullLifetime` in
`tests/transfer/age_bound_test.cpp`.

## Cost

A host that has stepped keeps the wider bounds until it steps back or restarts. An endpoint no longer watches its peer's clock, so the steps of a peer that
runs 0.3.0 go unnoticed.

## A step while no connection reads the clock

A model that checked recorded histories found 202 of 941 datagrams late after a step that preceded an endpoint's first connection.
Only feedback compared readings, and after an idle time the allowed drift hid a step too. Each reading is now compared, from the
start, and an idle endpoint with a stated error wakes once per second. The test is
`LifecycleTest.WallClockStepBeforeFirstConnectionCausesNoLateDelivery`.
