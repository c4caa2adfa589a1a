# No picture for 10 s after a pause of 1 s

## Found by

A model that tested the clients and connectors.

## Symptom

A live source whose timestamps came from a frame count lost its fresh frames until they had made up their lag. The fix of W9 caused this.

## Cause

The pause counted as the delay of every frame whose timestamp preceded it.

## Fix

The time of a pause is moved back by the lag before it, less 500 ms. The lag after it would not do: frames that waited in the source during the pause
lag too, and are stale. Nor would a lag behind a selector, which includes real delay.

## Test

`test_lagging_frames_from_after_a_pause_are_sent` and `test_delay_before_a_selector_does_not_hide_a_pause`.

## Cost

Such a source still loses 500 ms of timestamps after a pause.
