# A takeover ended a recorder on a gateway with 128 clients

## Found by

A model that tested the video elements as a pilot's user.

## Symptom

The pipeline ended with "128 clients are attached" after a lost frame.

## Cause

During a takeover, a source attaches again to get a keyframe. The gateway still counted the old attachment, and the source took the refusal for an error.

## Fix

A running source retries, after 5 ms and then up to once a second, and warns if that lasts. Only a refusal at its start is an error.
Attaching before detaching would keep the slot, but a full gateway would then never give the source a keyframe.

## Test

`test_viewer_survives_a_full_gateway_during_a_takeover`.

## Cost

None.
