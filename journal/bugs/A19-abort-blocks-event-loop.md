# A stalled disk kept the motors running after an exception of `on_event`

## Found by

A model that tested the clients and connectors.

## Symptom

The block's `finally` and its dead-man timer ran 3.5 s late. Release 0.3.0 did the same.

## Cause

The driver aborted the endpoint on the loop's thread, and an abort commits the log.

## Fix

The driver marks the endpoint as closed and frees it in a thread. The end of the block waits for that thread.
A second model showed that a cancelled block and `close` returned earlier, so that reopening the robot failed. They now wait too.

## Test

`test_exception_in_event_handler_reaches_block_before_a_slow_abort_ends`.

## Cost

None.
