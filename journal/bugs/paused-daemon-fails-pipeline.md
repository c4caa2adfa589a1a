# A pipeline failed if its daemon was paused at the start

## Found by

A model that tested the clients and connectors.

## Symptom

`mpdgramsrc` posted an error and never got a frame, although the daemon was restarted after a pause of 6 s.

## Cause

`open_client` returned its timeout of 5 s regardless of `allows_absent_daemon`.

## Fix

With that setting it succeeds and leaves the attachment pending. `process` completes it, or tries again when the daemon has ended. `check_attachment` has the timeout until then.

## Test

`test_client_may_open_while_its_daemon_is_paused`.

## Cost

None. The start still waits for 5 s.
