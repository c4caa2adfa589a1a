# AsyncDriver cancelled the cleanup of its block

## Found by

A model that tested the clients and connectors.

## Symptom

After an exception of `on_event`, `finally: await stop_motors()` was cancelled after 10 ms if the block had waited in `asyncio.wait_for`. The fix of A19 caused this.

## Cause

The driver took the block to be unaware of the failure unless one of its waits had raised it in that very task.

## Fix

The driver cancels only the `await` at which the block was when the failure occurred. While any other task waits somewhere new, it defers that for up to 2 s,
because a cancellation propagates to awaited tasks. Checking only whether the block has resumed would never end a polling loop.

## Test

`test_exception_in_event_handler_interrupts_no_cleanup` and `test_exception_in_event_handler_ends_polling_loop`.

## Cost

A block that awaits something else can end 2 s later.
