# A change of the working directory moved a library endpoint's log

## Found by

A model that tested the clients and connectors.

## Symptom

An application opened a robot with a relative `state_directory`, as the examples do, and then called `chdir`. Of 300 `delivered` commands, the state directory had
records of about 80. The others were in a new, unlocked directory below the new working directory, or were `unknown` if that was not writable.

## Cause

The path was stored as given and resolved at each commit. The writer took the missing segment for a moved log, and started a new one.

## Fix

`open_robot` and `open_gateway_workers` make the path absolute, as `open_client` does with its socket. The capture file is opened only once, and the daemons never change their directory.

A model that tested this found that the absolute path fails below a directory that the user cannot search, as after `sudo -u`. There, the path stays relative.

## Test

`WorkingDirectoryTest.RelativeStateDirectoriesSurviveChange` and `RelativeStateDirectoryNeedsNoAccessToAncestors`.

## Cost

A library endpoint's error messages name the absolute path. A program that drops privileges after the open, below a directory that its new user cannot search, can no longer log.
It reports that as a log error, and its outcomes are `unknown`. The changelog has the upgrade step.
