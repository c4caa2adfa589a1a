# A robot's caps crashed the viewer

## Found by

A model that tested the client libraries, the video elements and the examples.

## Symptom

`interlace-mode=alternate` made `avdec_h264` write past a heap buffer, and `pixel-aspect-ratio=0/1` made
`matroskamux` divide by zero.

## Cause

The source checked only the syntax of caps. Decoders and muxers trust their values.

## Fix

`remove_unsafe_fields` keeps only listed fields with the expected type and range. It removes a field instead
of rejecting the caps, because decoders find most of them in the bitstream.

## Test

`StreamCapsTest.RemovesFieldsThatADecoderOrMuxerCannotTrust`.

## Cost

Custom fields of audio, video and image caps no longer reach the viewer. The frames themselves still reach its
decoder unchecked.
