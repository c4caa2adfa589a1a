# TLS handshakes without a grant stopped commands

## Found by

A model that tested the console.

## Symptom

250 simultaneous handshakes from one address stopped a driver's commands for 0.5 s.

## Cause

Handshakes and pages shared the server's threads, and their queue.

## Fix

All connections without a grant share one thread: their TLS, HTTP and the check of their proof. A `MovableExecutor` below each connection's strand then moves its handlers to the pages' threads.

Pacing the handshakes would have left the proofs and TLS key updates. Replacing the strand at the authorization needs a moment without any pending operation.

## Test

`WebServerTest.BusyStrangerDelaysNoAuthorizedConnection`
