# A short pause froze a synchronized display of a stream with B-frames

## Found by

A model that tested the clients and connectors.

## Symptom

After 2 to 4 of 12 pauses of the camera's pipeline for 80 ms, the display dropped nearly every frame until the next periodic keyframe.

## Cause

The source shifts the timestamps of reordered frames only at a keyframe. No frame was lost, so nothing requested one.

## Fix

The source requests one once every frame for 250 ms was later than the drift limit, and again every 2 s. Single late frames do not count, because reordering causes those.

## Test

`TimestampMapperTest.RequestsKeyframeOnlyWhileAllReorderedFramesAreLate`.

## Cost

One keyframe per shift, and at most one in 2 s: a camera whose timestamps run slow first caused 1.7 per second. A source on the gateway cannot send the request during a takeover, and waits for the next keyframe as before.
