# open_client failed while its daemon exited

## Found by

A model that tested the clients and connectors.

## Symptom

With `allows_absent_daemon`, an open during the daemon's exit failed with "it is not the client socket of an
mpdgram daemon".

## Cause

End of file in place of the attach response was taken for a foreign protocol.

## Fix

End of file and `ECONNRESET` give `not_connected`, which the client retries.

## Test

`test_daemon_that_exits_before_its_response_counts_as_absent` in `tests/python/test_contracts.py`.

## Cost

None.
