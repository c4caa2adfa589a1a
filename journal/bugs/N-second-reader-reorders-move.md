# A second reader makes a planned move reorder a channel

## Found by

A model that checked recorded histories.

## Symptom

An application behind both gateways that polled every 50 ms got 9 to 21 datagrams out of order in 22 moves, if a prompt client or UDP application also read the channel.

## Cause

The old gateway reported the end of the uplink once every datagram was settled, which the first reader's confirmation does.

## Fix

A receipt also reports its *release*, when no copy is left that a local application may read. `ReadTracker` counts and times that for each channel, and the move waits for it.
A reader that has missed the channel's latest datagram, or whose datagram has gone to an unobserved socket, counts only until another reader's confirmation.
One sample for all channels could measure only the first channel of each burst, so each channel has its own.

## Test

`MoveReaderTest.MoveWaitsForSlowerOfTwoReaders`

## Cost

A move holds the uplink for the slowest reader instead of the fastest, so a slow recorder can cause refusals.
A model that tested the first version found that a stopped or slow second reader then made the prompt one lose accepted datagrams: 50 per 23 moves beside a stopped UDP socket, and none before.
So a second reader's read time counts only up to 90 ms (`VerySlowSecondReaderCostsPromptOneNothing`).
Each datagram takes one more call into the core.

## A slower second reader

It still saw a move out of order, because a channel that another reader had confirmed was not held after the report. There were three choices:

| Rule | Prompt reader | Slow reader |
| --- | --- | --- |
| Release the channel | Loses nothing | Reads out of order |
| Hold the channel | Loses or is refused up to a lifetime of traffic | Reads everything in order |
| Withdraw the slow reader's copies | Loses nothing | Gets a gap, and reads in order |

The core now holds a channel for every unread copy, and names the waiting robots to the daemon, which withdraws the confirmed copies. So the order does not depend on the
withdrawal (`MoveWaitsForSecondReaderWhoseCopiesCannotBeWithdrawn`), and only the slow reader pays (`MoveKeepsOrderForVerySlowSecondReader`, `VerySlowSecondReaderCostsPromptOneNothing`).
Nothing can be withdrawn from a socket. A plain one is never waited for. One with receipts is, so its missed deadlines count as a stall, and the robot refuses in the call
what it could not hold that long (`StoppedSecondSocketWithReceiptsCostsNoAcceptedDatagram`).

## Across channels

A paused application with two channels can read the new gateway's datagram of one before the old gateway's last of the other. Sends have no order across channels, so this is the only
order that changes, and the guarantee now says so. Preventing it takes one of two things while a channel's only reader is paused. Holding all channels lets a stopped recorder with 2 s
lifetimes interrupt control for 2 s. Withdrawing the only copy loses accepted datagrams that are on time.
