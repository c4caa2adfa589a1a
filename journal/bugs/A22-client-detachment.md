# A daemon aborted when a client detached

## Found by

A model that tested the daemons for crashes, hangs and growth.

## Symptom

A daemon ended with `std::out_of_range` if a client detached while another process read the daemon's
`/proc/PID/fdinfo`.

## Cause

The client port closed a session's socket and relied on that to remove it from epoll. The kernel removes a
file only with its last reference, and the reader held one. The next wait returned the token of the erased
session.

## Fix

`Poller::register_descriptor` returns a `PollerRegistration`, which removes the descriptor explicitly. Each
session owns one.

## Test

`ClientPortTest.ForgetsDetachedClientWhoseSocketIsStillReferenced` holds the reference with `dup`.

## Cost

One system call per detachment.
