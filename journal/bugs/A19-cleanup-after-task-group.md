# AsyncDriver cancelled a cleanup that a TaskGroup had started

## Found by

A model that tested the clients and connectors.

## Symptom

A 3 s ramp of the motors in `except* LinkLost` ended after 2 s, at speed 40. The fix of A19 caused this.

## Cause

An exception group or a wrapping exception has its own traceback, so that of the failure never got the block's frames.

## Fix

The driver also looks at the exceptions that the block's coroutines are handling, with their members and causes. `gc.get_referents` is the only
access to those. A cleanup of over 2 s that starts after such a handler has ended is still cancelled, and has an expected failure.

Taking the TaskGroup's own cancellation of the block as the sign fixed that, and was reverted: a block that survived that one cancellation then never ended.

## Test

`test_wrapped_exception_of_event_handler_allows_long_cleanup`.

## Cost

None.
