# A waiting operator suggests a second robot that does not exist

## Found by

A model that ran a random fault history.

## Symptom

An operator that started during a gateway's restart warned "another robot may still answer to its name", which a checker counted as a false report of a duplicate.

## Cause

One text covered two waits: for a gateway that has just connected, and for a restarted robot's previous process to stay silent.

## Fix

Each wait names its own reason, and the first also the gateway.

## Test

None in the project, as only two texts changed.
