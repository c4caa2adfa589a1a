# An observation did not resume when a grant covered its robot again

## Found by

A model that tested the console's fixes.

## Symptom

After one renewal that omitted the robot, its picture stayed frozen. A lease that such a renewal ended remained at the robot for 3 s.

## Cause

The fix for narrowed grants ended the observation permanently. Its release followed the renewal, so the gateway refused it.

## Fix

The observation is suspended, reported as `pending`, and resumed by a renewal that permits it. The release precedes the renewal, and took 0.01 s.

## Test

`SessionTest.WiderGrantResumesTheObservationsThatThePageHasNotEnded`
