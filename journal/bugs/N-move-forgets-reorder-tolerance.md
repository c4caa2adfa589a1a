# A planned move loses a datagram on a path that reorders

## Found by

A model that tested planned moves.

## Symptom

On one path with 0 to 15 ms of jitter per packet, 36 moves lost 39 accepted datagrams. None was lost without a move.

## Cause

A receiver learns how long to wait for an overtaken packet from the first ones, whose datagrams are gaps by then. Each new connection started with no tolerance.

## Fix

Both ends of the new connection start with the greatest tolerance of the old one's paths. Path Summaries carry the gateway's in two more bytes, which are absent without reordering.

## Test

`PlannedMoveTest.BothEndsKeepReorderToleranceOfPath` loses no datagram in 17 moves, instead of 43.

## Cost

If one path reorders, a loss on another is reported later by that tolerance, for 30 s after a move.
