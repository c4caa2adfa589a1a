# A frame of 256 KiB was refused

## Found by

A model that tested the client libraries, the video elements and the examples.

## Symptom

Every keyframe of the documented largest size was `too_large`.

## Cause

Its caps did not fit in the message beside it.

## Fix

Such a keyframe's caps and preamble travel in a message of their own, just before it.

## Test

`FrameExchangeTest.LargestKeyframeArrivesWithItsCaps`.

## Cost

A new message type, which only such keyframes use.
