# AsyncDriver cancelled the cleanup of its block

## Found by

A model that tested the clients and connectors.

## Symptom

After an exception of `on_event`, `finally: await stop_motors()` was cancelled after 10 ms if the block had waited in `asyncio.wait_for`. The fix of A19 caused this.

## Cause

The driver took the block to be unaware of the failure unless one of its waits had raised it in that very task.

## Fix

The driver cancels only after 2 s, and not at all if the failure's traceback has a frame of the block.

A first version cancelled at once if no task had left its `await`, and never if the block had. A second model showed that this hangs
a loop with two waits, and cuts off an async generator, whose position is not visible. A third showed the same hang beside a receiving task, so no position is compared any more.

## Test

`test_exception_in_event_handler_*` in `tests/python/test_async_driver.py`.

## Cost

A block that awaits something else ends 2 s later.
