# A stopped reader loses another channel's datagrams in a planned move

## Found by

A model that checked recorded histories.

## Symptom

With a stopped viewer at the old gateway, 6 moves lost 9 accepted control datagrams if the channels differed by 16, and 11 if the viewer's lifetime was 2 s.

## Cause

The robot admitted batches by the applications' recent read time, and then held them for longer. A viewer that had dropped nothing yet withheld the report for all channels,
and the report's mask has 16 bits.

## Fix

The report waits at most 25 ms beyond that read time, and then names the channels that are still unread. Reporting at once would lose the order across channels.
If a stalled channel shares its bit with a working one, the permission states the maximum lifetime as the read time, so the robot refuses what it would have lost.

## Test

`MoveReaderTest.StoppedReaderOfLongLifetimesHoldsOnlyItsChannel`, `MoveReaderTest.StoppedReaderDoesNotHoldChannelWithSameBit`

## Cost

An application that pauses for over 25 ms in a move keeps the order within each channel, but perhaps not across them.

A shared bit was [fixed later](r5-K20-stopped-reader-holds-others.md).
