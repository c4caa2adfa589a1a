# Two new readers of a driven robot cancelled each other's announcement

## Found by

A model that tested the clients and connectors.

## Symptom

A pipeline with two `mpdgramsrc` elements started on a gateway during a takeover. In 3 of 6 starts it had no picture for 10 s or more.

## Cause

A gateway's application cannot ask a driven robot for a keyframe, so each new reader toggles one bit of the read channels, which gives the sink a `ReadChannels` event.
The relay announces the channels once per tick, so two toggles within a tick cancelled. Both sources retried on the same schedule, and cancelled again.

## Fix

The client port only notes which robots have new readers. The relay has it toggle the bit at the start of the tick that announces it.
The bit is that of channel 255, so a client of all 256 channels kept it set. A subscription no longer affects it.

## Test

`test_driven_robot_learns_of_two_readers_that_attach_together` and `test_driven_robot_learns_of_reader_beside_clients_of_all_channels`.

## Cost

None.
