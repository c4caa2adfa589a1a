# An MPEG-TS camera had no picture

## Found by

A model that tested the clients and connectors.

## Symptom

`udpsrc ! tsdemux ! h264parse ! mpdgramsink` delivered 0 to 11 of 600 frames.

## Cause

The sink took a frame whose timestamp is ahead of the clock for that of a file. It then waited for the timestamp and the pipeline's latency, which made the frame stale.

## Fix

The sink asks whether its source is live. A second model then saw a backlog arrive 600 ms old, because negative ages were clamped to 0 before the
estimate of the usual delay. The estimate now includes the lead.

## Test

`test_live_frame_ahead_of_the_clock_does_not_wait` and `test_delayed_live_frame_ahead_of_the_clock_is_dropped`.

## Cost

One latency query per early frame. A source that claims to be live must pace itself.
