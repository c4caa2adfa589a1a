# A narrowed grant still drove after a gateway's outage

## Found by

A model that tested the console.

## Symptom

The robot got commands that a page sent 2 s after the console had confirmed a grant for other robots.

## Cause

Only the gateway applied a renewal to a running takeover, and after an outage the commands reached it first.

## Fix

The console ends each lease and observation that the new grant forbids, before it confirms that.

## Test

`DrivingTest.NarrowerGrantEndsOnlyTheAccessThatItForbids`
