# The sink ignores a `bitrate` that equals its own

## Found by

A model that tested the clients and connectors.

## Symptom

An application chose its lowest quality during an outage, when the sink had the same rate. The stream later returned to five times that.

## Cause

The sink recognizes the application's change by comparing values.

## Fix

Open. A handler of `notify::bitrate` passed the test, and was reverted because it could keep the encoder at a lowered rate for good. That happened whenever a slider
echoed the value, and in 2 of 9 runs that set another property of `vp8enc`, since GObject delivers a queued notification on whichever thread thaws the object.

Counting the sink's own notifications would avoid the second failure, but nothing avoids the first: a slider's echo and a deliberate choice are the same call with the same value.
Timing does not separate them either, because a slider may poll. An encoder that stays at 100 kbit/s while someone drives is worse than one that returns to its earlier maximum, so the values are still compared.

## Test

An expected failure in `tests/known_issues/test_video_issues.py`.

## Cost

None.
