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
So a channel that another reader has confirmed is not held after the report, and a second reader's read time counts only up to 90 ms (`StoppedSecondSocketDoesNotHoldChannel`).
A slower second reader still sees a move out of order, which `MoveKeepsOrderForVerySlowSecondReader` shows as an expected failure.
Each datagram takes one more call into the core.
