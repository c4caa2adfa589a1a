# The page drove by a picture that was 2 s old

## Found by

Two models, which tested the console and tried other systems' bug reports.

## Symptom

With a slow pipeline at the robot, the page showed "2.1 s old" without FROZEN, and kept sending commands.

## Cause

Only the label added the pipeline's delay. The mark and the pause used `getAgeMs`, which started at the robot's sink.

## Fix

`getAgeMs` starts at the capture, and the label, the mark and the pause all use it. The mark names a long pipeline delay as its cause.

## Test

`test_old_picture_of_a_slow_pipeline_is_frozen_and_stops_the_commands`, and one test of `tests/web/robot.test.mjs`.

## Cost

A camera whose timestamps lag its pipeline's clock looks that much older, so over 1 s of lag prevents driving.
