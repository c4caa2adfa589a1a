# A client got no `Writable` before the `Reset` of its crashed daemon

## Found by

A model that tested the client libraries.

## Symptom

After a `would_block`, a client waited for `Writable` for as long as its daemon was down.

## Cause

The client deferred the event until the next `Connected`.

## Fix

It also reports one before the `Reset`, as an endpoint does.

## Test

`ClientSessionTest.WritableFollowsDelayedRefusalAndLossOfTheDaemon`
