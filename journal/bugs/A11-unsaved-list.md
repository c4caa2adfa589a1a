# A robot confirmed a gateway list that it could not save

## Found by

A model that tested the administrator's tools.

## Symptom

A robot with a full disk learned the new keys, and every status said that the old ones could be dropped. After its next restart, all gateways rejected it.

## Cause

It announced the list in its memory.

## Fix

It announces the list of the latest successful write, or an older one if that list was disputed.

## Test

`test_status_shows_older_list_until_robot_has_saved_the_new_one`.

## Cost

The announcement waits for a write, of which there is at most one per second. A robot with a read-only directory stays in the status.
