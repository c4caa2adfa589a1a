# A picture that was 600 ms old was stamped as 10 ms old

## Found by

A model that tested the clients and connectors.

## Symptom

Behind `tsdemux`, frames that a queue held for 600 ms arrived with `pipeline-delay` 0, and without a drop or a warning.

## Cause

`tsdemux` stamps frames ahead of the clock. The sink measured that lead at its own pad, so a steady delay below the lead vanished.

## Fix

The lead is measured at the first pad of the chain, if the stream is live there. The sink's own pad cannot decide that: behind `identity sync=true` a file
seems live, and the frames in its queue would be stale.

A second model showed that the first version stopped the picture behind `imagefreeze` or a selector, whose frames have other timestamps. The second version applied the
lead only to a frame whose timestamp that pad had seen, so `videorate` still hid the delay.

Now every pad of the chain is observed, and the lead is that of the first pad that has seen the frame's timestamp. If the element before that pad changes the lag by
at most 150 ms, it keeps its input's timeline, and the search continues upstream. That includes a delay before `videorate`. A wrong guess adds at most 150 ms.
Accepting any timestamp within the first pad's recent range was rejected: behind `imagefreeze`, a lead of 0.7 s soon falls in that range.

Below 7 frames/s, `videorate` shifts the lag by more. The stated age then lacks the time up to its output, as it lacks a camera's own delay.

## Test

`test_delay_of_live_frames_ahead_of_the_clock_is_reported` and `test_delay_before_or_after_videorate_is_reported`. `test_recording_that_the_pipeline_paces_is_not_stale` guards the second case.

## Cost

One more latency query per early frame, and a probe on each pad.
