# The guide's recorder stopped at a change of the camera's format

## Found by

A model that tested the clients and connectors.

## Symptom

After a change between 1280x720 and 640x360, or of the frame rate, it exited with "Caps changes are not supported by Matroska".

## Cause

With `avc3`, `matroskamux` accepts a new size, but no new frame rate or colorimetry. Hiding those from it would record wrong colours.

## Fix

The guide records MPEG-TS, which has no such header.

## Test

`test_documented_recorder_survives_another_format` runs the guide's pipeline, and decodes the file.

## Cost

The recorder needs `mpegtsmux`, which is in the same package as `h264parse`.
