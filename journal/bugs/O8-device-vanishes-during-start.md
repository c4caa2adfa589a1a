# O8: a robot exits if a device vanishes during its start

## Found by

A model that tested deployment on Linux networking.

## Symptom

With a modem renamed every millisecond, the robot exited in 5 of 40 starts.

## Cause

Every error of a path's socket was fatal at the start, and only then.

## Fix

A device or address that has vanished since its discovery only marks the path as down.

## Test

`DeviceThatHasVanishedSinceItsDiscoveryIsNoError` in `tests/api/path_discovery_test.cpp`.

## Cost

None.
