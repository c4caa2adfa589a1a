# The rate limit of messages discarded refusal counts

## Found by

A model that tested the UDP channels.

## Symptom

With three refusing channels, standard error had 2,360 of 4,500 refusals.

## Cause

Each channel logged once per second, and all shared a limit of one message per second.

## Fix

A worker keeps the sums that the limit would suppress, and writes up to 32 in its next line.

## Test

`test_standard_error_has_all_refusals_of_many_channels`.

## Cost

With more than 32 refusing channels on a worker, each sum appears less often than once per second.
