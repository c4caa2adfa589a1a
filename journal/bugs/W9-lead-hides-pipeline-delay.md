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

A second tester showed that the first version stopped the picture behind `imagefreeze` or a selector, whose frames have other timestamps. The lead now applies only to
a frame whose timestamp that pad has seen. So `videorate` still hides the delay, which has an expected failure.

## Test

`test_delay_of_live_frames_ahead_of_the_clock_is_reported`. `test_recording_that_the_pipeline_paces_is_not_stale` guards the second case.

## Cost

One more latency query per early frame.
