# R4: a new container ends the takeover

## Found by

A model that tested field deployments.

## Symptom

The operator exited when the robot's container was recreated with the same volume.

## Cause

The installation's hash included the inode of the state directory's parent, which belongs to the container.

## Fix

A state directory that is a mount point is identified by its own device and inode.

## Test

`test_takeover_survives_restart_in_a_new_container`.

## Cost

None.
