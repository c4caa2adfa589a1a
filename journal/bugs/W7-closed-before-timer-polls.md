# is_closed hid the last events from a polling timer

## Found by

A model that tested the clients and connectors.

## Symptom

If one thread called `process` and a timer polled the events, `is_closed` was true before any of 10 outcomes was polled.

## Cause

Two calls of `process` without a poll counted as proof that the application ignores events.

## Fix

If it has ever polled, the calls must be 250 ms apart. Waiting without limit would hang the programs of 0.3.0 that only call `process` while closing.

## Test

`test_is_closed_waits_for_application_that_polls_less_often`. At first, each `close` of a client restarted the 250 ms, so signal
handlers that called it could nest without end: `test_repeated_shutdown_does_not_prolong_the_wait_for_a_poll`.

## Cost

Such programs end 250 ms later, and so does Python's `close` if another thread polled last.
