# An accepted reload exhausted the descriptors for a minute

## Found by

A model that tested the operator's tools.

## Symptom

With a limit 25% above the stated need, replacing all robots left 106 of 192 channels without a socket for 65 s.

## Cause

The budget counts authorized robots, but a removed robot kept its sockets until its row left the status.

## Fix

Each newly authorized peer ends the session of one removed peer. Ending it at the removal would hide the revocation from the status.

## Test

`test_new_robot_gets_the_descriptors_of_a_removed_one`.

## Cost

A removed robot can leave the status before its 60 s are over.
