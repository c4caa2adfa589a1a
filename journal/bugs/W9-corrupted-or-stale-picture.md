# The picture was corrupted, stale, mixed or on the wrong channel

## Found by

A model that tested the client libraries, the video elements and the examples.

## Symptom

A seek at the sender, a flush at the viewer, or a loss before an open GOP corrupted pictures. Frames from
before a pause, or of a backlog, arrived as fresh. A source without `robot` mixed two robots, and the sink
ignored properties that were set in READY.

## Cause

- GstBaseSink dropped the keyframe before a seek's segment, and the source kept its references through a
  flush.
- The frames that are shown before an open GOP's keyframe depend on the previous GOP.
- Running time stands still in PAUSED, and GstBaseSrc holds a finished buffer until PLAYING.
- One window in which the ages did not fall made a backlog's age the usual delay.
- The source checked `robot` only at its start, and the sink copied its settings before READY.

## Fix

The sink keeps frames before the segment, and both ends treat a flush as a loss. The source drops leading
frames after a loss, and waits for PLAYING before it receives. `PauseHistory` adds a live pipeline's pauses to
a frame's age. The delay rises only if the median step between ages is not negative. That alone would never
accept frames that come in bursts, so 128 frames without a decrease raise it too. So do nine frames whose least ages do not fall, without which
bursts with lagging timestamps had no picture (`FollowsTheGrowingLagOfFramesThatComeInBursts`). The source checks `robot` at
each attachment, and the sink starts in PAUSED.

At the sink, a steady delay looks like timestamps that lag the clock, which must keep working. `TimestampLagMeter` measures that
lag at the pipeline's source, so the rest of a frame's age is real. Above both 500 ms and the lifetime, the frame is dropped (K10).
`test_steady_pipeline_delay_is_reported_and_not_charged_to_the_lifetime` had used such a delay, and now uses 270 ms.

## Test

`tests/e2e/test_gstreamer_states.py`, `FrameExchangeTest.LeadingFramesOfAnOpenGopAreDroppedOnlyAfterALoss` and
`PipelineDelayTest.ChargesABacklogThatASecondStallInterrupts`.

## Cost

A pause of a live sender costs a keyframe. x264enc with its default lookahead gives a warning and no picture, unless `lifetime` covers its delay.
