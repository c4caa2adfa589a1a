# A parent's exit detached its forked child's client

## Found by

A model that compared the client libraries with release 0.3.0.

## Symptom

A program opened a client in a local variable, forked, and exited in the parent. The child got `daemon_lost`, and 22 of its 200 sends were refused.

## Cause

An earlier fix made the client's destructor shut down the sockets that it shares with the child. Python's exit hook was exempt, but a local
variable is destroyed before that hook, in C++ too.

## Fix

Only `close` ends the attachment of both processes. Destruction alone closes the parent's descriptors, as in 0.3.0. Python's `abort` calls `close` first, and its finalizer does not. The video elements call it when they stop.

## Test

`test_child_keeps_the_client_after_its_parent_exits[del client]` and `test_stopped_elements_detach_despite_a_forked_child`.

## Cost

A client that is destroyed without `close` stays attached until the children that were forked meanwhile exit or call `exec`.
