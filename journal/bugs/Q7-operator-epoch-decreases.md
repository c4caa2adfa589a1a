# An operator's applications got an older epoch

## Found by
A model that ran the whole CI, where `check_promises` failed, and models that tested the channels and the cluster under faults.

## Symptom
Applications that outlived `mpdgram operator` saw the epochs E, E+1 and E.

## Cause
A reset of the operator's leg alone continues the robot's connection E as E+1. Only that process knew of the increment.

## Fix
An epoch that is not the robot's is stored before any application sees it, and the next takeover of that robot starts above it.
It is in shared memory, which survives a kill and a lost disk, and in the state directory, which survives a reboot. A file alone
would lose the last second, or make the stream wait for the disk. Numbering the epochs at the operator needs no storage, but
applications could then no longer match them to the robot's.

## Test
`test_epoch_does_not_decrease_after_operator_crashes_and_loses_its_disk`

## Cost
Two small files per operator and robot, after such a reset.
