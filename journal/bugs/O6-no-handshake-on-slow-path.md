# O6: no handshake succeeds from a round trip of 1.5 s

## Found by

A model that tested the transport.

## Symptom

A robot never connected on a lossless path with a round trip of 1.6 s.

## Cause

Every unanswered handshake ended after 1.5 s.

## Fix

Once a search is 4 s old, one handshake at a time lasts 4 s.

## Test

`HandshakeCompletesOnPathWithLongRoundTrip`.

## Cost

A long search cycles through silent gateways a little more slowly.
