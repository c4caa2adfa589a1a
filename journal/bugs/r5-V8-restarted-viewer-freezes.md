# A restarted viewer froze for as long as it had run

## Found by

A model that tested the clients and connectors.

## Symptom

After NULL or READY and a moment in PAUSED, a pipeline with a synchronized sink showed nothing for its earlier uptime, without a warning.

## Cause

The source's prefetch thread took frames in PAUSED, and gave them timestamps from the previous run's base time. Later timestamps never go back, so the sink waited.

## Fix

That thread takes frames only in PLAYING, as the streaming thread does.

## Test

`test_restarted_viewer_does_not_use_its_previous_base_time`.

## Cost

None.
