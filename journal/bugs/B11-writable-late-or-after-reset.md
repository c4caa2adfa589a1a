# `Writable` came long after a channel's release, or after the `Reset`

## Found by

A model that checked recorded histories.

## Symptom

The old gateway died just after a planned move. A control channel was free after 150 ms, but its `Writable` waited for the end of the whole hold, or for the timeout of 1 s.
A local client whose own socket was full got `Writable` after the `Reset`.

## Cause

Each channel's hold ends at its own deadlines, for which no timer ran. And the worker does not know of a refusal that the client made by itself.

## Fix

A refusal schedules the event for its channel's release. Without a connection, the refusal is `not_connected`, which promises none. The client adds a due `Writable` before each `Reset`.

## Test

`UplinkHoldTest.WritableFollowsAtReleaseOfRefusedChannel` and `ClientSessionTest.WritablePrecedesResetWhileOwnSocketIsFull`.

## Cost

None.
