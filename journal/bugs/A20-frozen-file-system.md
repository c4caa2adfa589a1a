# A daemon on a frozen file system outlives its second signal

## Found by

A model that tested the administrator's tools.

## Symptom

Six seconds after two `SIGTERM`s under `fsfreeze`, the process could not be reaped, and its port was bound. Its peers had their resets.

## Cause

The daemon does call `_Exit`. Its log thread is in an uninterruptible write, and keeps the process and its descriptors.

## No fix

Nothing in user space ends that thread. Closing the descriptors first would free the port, but also the state directory's lock while a write
is still pending, and the process would remain. [Configuration](../../docs/reference/configuration.md#signals) states the limit.
