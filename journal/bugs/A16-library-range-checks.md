# The library accepted a negative retention

## Found by

A model that tested the client libraries, the video elements and the examples.

## Symptom

`log_retention=-1` deleted segments that were seconds old. A negative `stated_clock_error` was accepted too.

## Cause

Only the daemons' settings parser checked these ranges.

## Fix

`validate_durations` checks both before a robot or a gateway opens any file. The upper limits are the
daemons', and prevent overflows.

## Test

`test_duration_out_of_range_is_rejected` in `tests/python/test_contracts.py`.

## Cost

None.
