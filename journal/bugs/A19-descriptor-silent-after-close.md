# The descriptor stayed silent after a shutdown that ended at once

## Found by

A model that tested the fix of A19.

## Symptom

A `select` or `poll` on the descriptor of a client without a daemon never returned after `close`, or Python's `start_shutdown`. The descriptor of a robot or
a gateway without a connection was not signalled either.

## Cause

Only events made the descriptor readable, and such a shutdown has none. The first fix woke only the waits of the Python package.

## Fix

The end of a shutdown counts as work until the next `process`. It does not last longer, so a loop that keeps a closed endpoint does not spin.

## Test

`test_descriptor_is_readable_once_after_immediate_shutdown` in `tests/python/test_contracts.py`.

## Cost

None.
