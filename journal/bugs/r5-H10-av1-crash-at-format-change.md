# An AV1 camera crashed at a change of its format

## Found by

A model that tested the video elements as a pilot's user.

## Symptom

The process ended with SIGSEGV in libaom if the caps changed just after a keyframe that the sink had requested.

## Cause

The sink requests a keyframe from `av1enc` with `keyframe-max-dist=0`, and restored the value only at the next frame. New caps in between restarted the encoder with 0, and libaom does not survive the change from that.

## Fix

A caps event restores the value first.

## Test

`test_av1enc_restarts_with_its_own_keyframe_interval`.

## Cost

None.
