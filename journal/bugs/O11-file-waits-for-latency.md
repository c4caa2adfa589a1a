# A file had almost no picture beside a live branch

## Found by

A model that tested the clients and connectors.

## Symptom

24 of 300 frames arrived if the pipeline also had a synchronized sink with 200 ms of latency. Release 0.3.0 did the same.

## Cause

GstBaseSink adds the pipeline's latency to the wait of an early frame, which made the following frames older than their lifetime.

## Fix

The sink passes the latency event upstream without storing it.

## Test

`test_recording_does_not_wait_for_the_latency_of_a_live_branch`.

## Cost

None.
