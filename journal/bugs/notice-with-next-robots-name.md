# A notice of the previous robot has the next robot's name

## Found by

The promise check (`operator_sequence_is_complete`, seed 102).

## Symptom

An operator's application reported a datagram of robot A as expired 2 ms after a switch to B. The gap notice had B's name with A's epoch and sequence number.
The same held for any notice that waited for space in the socket during a switch.

## Cause

`UdpEgress` added the channel's current peer name when it wrote a notice. `NoticeQueue` and `ReceiptTracker` kept only the epoch.

## Fix

A `Notice` has its name from the start, and a datagram that waits for its receipt keeps the name with which it was sent.
A refusal notice sums the channel's refusals, and has the name at the time of that sum.

## Test

`ReceiptTest.ReportAfterChangeOfPeerCausesNoticeWithPreviousName` and `ReceiptTest.QueuedNoticesKeepTheNamesOfTheirPeers`
