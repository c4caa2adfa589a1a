# A daemon did not start on a full XFS

## Found by

A model that tested the administrator's tools.

## Symptom

Every start exited with "cannot create client.sock: No space left on device", so the robot stayed offline.

## Cause

XFS needs reserved blocks to create a socket's file. The abstract address served only for a read-only directory.

## Fix

It also serves for `ENOSPC` and `EDQUOT`.

## Test

`test_gateway_starts_and_delivers_on_full_disk[True]`, on a file system without a free inode.
