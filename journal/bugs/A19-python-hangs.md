# Python loops hung at a shutdown, and AsyncDriver stalled

## Found by

A model that tested the client libraries, the video elements and the examples.

## Symptom

`process(timeout=None)` never returned after a shutdown from another thread. An `AsyncDriver` received nothing
after another endpoint's abort, starved its event loop, or hid an exception of `on_event`.

## Cause

No shutdown signalled the descriptor. The driver watched a descriptor number that an abort frees for reuse,
never awaited while a datagram was ready, took a handler's `ClosedError` for its own, and raised a failure
only from its own waits.

## Fix

A wait also polls an eventfd that the end of a shutdown signals. The driver watches a duplicate descriptor,
yields once per millisecond before it takes a datagram, and catches around the handlers separately. It cancels
the block if no wait has raised the failure there within 10 ms.

## Test

`test_shutdown_ends_the_wait_of_another_thread` in `tests/python/test_interruptions.py`, and the last three
tests of `tests/python/test_async_driver.py`.

## Cost

None.
