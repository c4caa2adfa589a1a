# Relayed datagrams had wrong numbers and batch flags

## Found by
Models that tested takeovers, connectors and a cluster's history.

## Symptom
A truncated frame arrived with both batch flags. Batches arrived in part on a lossless link. After a move with a long message, all
numbers stayed one too high. A lost status after a restart caused a false `Reset`. [Epochs
decreased](Q7-operator-epoch-decreases.md).

## Cause
The flags were those of the second leg. Messages were deferred one by one, and any other datagram cut a batch. The old epoch's
message took a number of the new one. A new instance's own epoch was taken for a reused one.

## Fix
The messages carry the flags. Commands and deferred batches are assembled per priority, and the parts of an interrupted frame
share one decision. The next control message gives the number back. Delivering the message in its own epoch would have held the
whole new epoch behind it.

## Test
The `wrong_batch_flags` check of the simulator, `check_relayed_batch_flags`,
`DeferredMessageTest.ArrivesInNextEpochAfterPlannedMove`, `tests/takeover/relay_feedback_test.cpp`

## Cost
2 more bytes per relayed datagram.
