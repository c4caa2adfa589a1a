# The Python package used freed endpoints

## Found by

A model that tested the client libraries, the video elements and the examples.

## Symptom

Programs crashed at exit with an open endpoint. `close` in a signal handler made `receive` return a corrupted
payload, and a send in a handler gave the interrupted send its `SendId`.

## Cause

The finalizer freed the endpoint without the lock and left the pointer set. The lock is reentrant, so it did
not exclude a signal handler, and all sends shared one result structure.

## Fix

`Handle` owns the pointer and the lock. Releasing it fails all later calls at once, and frees the endpoint
when the outermost call returns. The exit hook is registered at import, so later handlers can still use their
endpoints. Each send has its own result. A nested `receive` or `poll_event` returns `None`, and a nested
`get_statistics` shares the outer result, because another call would replace the lent memory. The C API keeps
the names that `mpdgram_get_peer` has returned.

A daemon thread that calls after the exit hook gets `SystemExit` itself. A subclass printed a traceback in 17 of 300 exits.

## Test

`tests/python/test_interruptions.py` interrupts each line of a call with a trace function, and runs three
kinds of exit.

## Cost

A few more Python calls per operation, and one eventfd per endpoint.
