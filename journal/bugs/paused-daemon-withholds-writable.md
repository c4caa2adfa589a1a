# A paused daemon withheld `Writable`

## Found by

A model that tested the clients and connectors.

## Symptom

A client got `Writable` 4 s after `would_block`, at the end of its daemon's pause. The limit is 1 s.

## Cause

The client waited for its socket to drain, or for the daemon's event, without a timer.

## Fix

The client reports `Writable` itself 1 s after any `would_block` that has had none.

## Test

`test_writable_follows_would_block_while_the_daemon_is_paused`.

## Cost

The daemon's own event can follow as a second `Writable`.
