# A stopped client pauses other channels in a planned move

## Found by

A model that tested local clients.

## Symptom

While the reader of one channel at the old gateway was stopped, a planned move paused control on another channel for 150 ms, and refused some of it. Release 0.3.0 paused for 52 ms.

## Cause

Since this release, the old gateway reports the end of the uplink only when its applications have settled every datagram. A stopped client's are settled at their deadlines.
That time also entered the prediction by which the robot refuses sends.

## Fix

The report does not wait for channels whose latest datagram was dropped, and names those that are unsettled, in two more bytes. The robot holds only those, so each channel keeps its order.
Channels that are equal modulo 16 count as one. A client that has missed no deadline yet, or an application whose datagrams end as `unknown`, is still waited for.

## Test

`StalledChannelTest.PlannedMoveHoldsOnlyThatChannel`

The outcomes of other channels had [a separate fix](N-stalled-channel-makes-move-outcomes-unknown.md).
