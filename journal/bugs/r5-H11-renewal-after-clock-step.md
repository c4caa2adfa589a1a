# A renewal after a backward clock step extended a connection

## Found by

A model that followed the other testers' leads.

## Symptom

With the clock set back by 60 s, presenting the same token again kept the connection beyond the expiry.

## Cause

A renewal computed its deadline from the wall clock alone. The console had no deadline of its own at all.

## Fix

In `GrantDeadline`, which the gateway and the console share, a renewal adds only the difference between the two expiries. So after a clock that was ahead is corrected, an open connection ends early by that step, once. A new connection follows the clock.

## Test

`GrantAdmissionTest.RenewalAfterClockIsSetBackAddsOnlyTheDifferenceOfTheExpiries` and `SessionTest.RenewalAfterClockIsSetBackExtendsNothing`
