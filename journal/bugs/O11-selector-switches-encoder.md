# The sink controlled the unused encoder after a camera switch

## Found by

A model that tested the clients and connectors.

## Symptom

After an `input-selector` switched to a second encoder on a 1 Mbit/s link, the viewer got 8 of 30 frames per second. Release 0.3.0 did the same.

## Cause

The sink looked for its encoder at the first buffer only.

## Fix

It looks at the first buffer of each stream. Earlier encoders stay attached until the sink stops: restoring the settings of a running encoder from another
thread can corrupt its stream.

## Test

`test_sink_controls_the_encoder_that_a_selector_switched_to`.

## Cost

The sink keeps a reference to each encoder that it has controlled.
