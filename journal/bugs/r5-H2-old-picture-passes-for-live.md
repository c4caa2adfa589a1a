# The page drove by a picture that was 2 s old

## Found by

Two models, which tested the console and tried other systems' bug reports.

## Symptom

With a slow pipeline at the robot, the page showed "2.1 s old" without FROZEN, and kept sending commands.

## Cause

Only the label added the pipeline's delay. The mark and the pause used `getAgeMs`, which started at the robot's sink.

## Fix

`getAgeMs` starts at the capture, and the label, the mark and the pause all use it. The mark names a long pipeline delay as its cause.

A tester then found that a delay of 200 ms made FROZEN flash at the frame rate, 91 times in 6 s. A moving picture now keeps its mark for at least 1 s, and that reads DELAYED.

## Test

`test_old_picture_of_a_slow_pipeline_is_frozen_and_stops_the_commands`, `test_mark_of_a_delayed_picture_does_not_flicker`, and one test of `tests/web/robot.test.mjs`.

## Cost

A camera whose timestamps lag its pipeline's clock looks that much older, so over 1 s of lag prevents driving. That is a bound: 27 fresh frames a second that are numbered as 30
reach the pipeline with the same timestamps, at the same times, as a camera of 30 whose backlog grows by 3 a second. The mark names both causes, and `test_drifting_timestamps_add_no_delay` is expected to fail.
