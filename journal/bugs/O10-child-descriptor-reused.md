# Python wrote into a forked child's file

## Found by

A model that tested the clients and connectors.

## Symptom

A child closed its inherited descriptors, opened files, and left the inherited `with` block. One file got 16 bytes, and was closed. The fix of A19 caused this.

## Cause

The package opened a new eventfd in every child, and later used its number.

## Fix

A child opens the eventfd at its first wait.

## Test

`test_forked_child_keeps_files_with_reused_descriptors`.

## Cost

None.
