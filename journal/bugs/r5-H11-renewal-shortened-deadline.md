# After a backward clock step, a valid renewal ended the connection

## Found by

A model that tested the console's fixes.

## Symptom

With the clock set back by 30 s, a fresh grant closed a page that had 16 s left.

## Cause

`GrantDeadline` added the difference of the expiries also if that was negative.

## Fix

Only the wall clock shortens a deadline. The sum of the differences is kept separately, so that alternating between two grants extends nothing. A renewed connection still expires early once, because a clock that was corrected looks like one that was set wrong. The close notice names the clock.

## Test

`GrantAdmissionTest.AlternatingExpiriesAfterClockIsSetBackKeepTheDeadline`
