# The checker took a gap at the end of a run for a false one

## Found by

The search, at seed 3100054.

## Symptom

`unreported_gap`: one sequence number was "in a gap but not sent".

## Cause

A message with a lifetime of 1.9 s left 1.7 s after the last offer. Its outcome, which tells the checker its sequence number, was not due when the run ended.

## Fix

Each such outcome excuses one of the sequence numbers that directly follow the last known one.

## Test

`ViolationTest.AcceptsOneGapForEachOutcomeThatIsNotYetDue`.
