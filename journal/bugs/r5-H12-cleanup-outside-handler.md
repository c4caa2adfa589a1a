# AsyncDriver cancelled a cleanup that ran outside an exception's handler

## Found by

A model that tested the clients and connectors. [The first fix](A19-cleanup-after-task-group.md) left this case open.

## Symptom

2 s after an exception of `on_event`, a ramp of the motors was cancelled if it followed the handler of a `TaskGroup`, an `asyncio.wait` or a `ClosedError`, or ran in a child task or an async generator.

## Cause

The driver looked for proof that the block knew of the failure, and cancelled it otherwise. A program can learn of it in many ways that leave no trace.

## Fix

The driver now needs evidence that nothing has reacted. It records where each task is suspended at the failure, and cancels only while each is there again, or has ended.
A wait or a polling loop is, and a cleanup is not. A task that has moved on for good looks like a cleanup, so it delays the cancellation to 7 s. So do a new task, and one that has handled the exception, which a second tester found missing.

| Other option | Why it lost |
| --- | --- |
| Never cancel | A block that awaits something else never ends, so its `finally` never stops the motors. 0.5.0 promises that it does |
| Cancel at once, before any cleanup can start | `except LinkLost` would get a `CancelledError` instead, and its ramp would never start |
| Cancel unless a task has retrieved the exception | `asyncio.wait`, an `Event` and a `ClosedError` start a cleanup without that |
| Cancel only a block that has not moved | [Tried before](A19-cleanup-cancelled.md): a loop with two waits never ended. Checking repeatedly for its return avoids that |
| Wait for 60 s | Built first. One unrelated task kept an unaware control loop running, and its `finally` from stopping the motors, for that long |

A cleanup that sleeps equals a block that has moved on to a long wait, so "never cancel a cleanup" and "end any other block soon" exclude each other. The second is kept, because
a cancellation still runs the `finally`. The 7 s are a judgement, within the 10 s of `test_exception_in_event_handler_ends_a_later_wait`. `test_cleanup_can_take_longer_than_the_limit` is expected to fail.

No rule that cancels can spare every cleanup. One that was already running at the failure, and is at the same `await` 2 s later, equals a polling loop, and is still cancelled.

## Test

`test_exception_in_event_handler_allows_long_cleanup_outside_a_handler`.

## Cost

An unaware block ends after up to 7 s instead of 2 s if any task has moved on to another long wait.
