# The page says "You are driving" while no command arrives

## Found by

A model that looked at a screenshot of a robot without an application for its commands.

## Symptom

The banner and the border were green. Only a small "0% arrive" in the side panel disagreed.

## Cause

The banner depended on the lease and the picture, and neither says anything about the downlink or the robot's application.

## Fix

The banner turns red while under half of the latest 50 commands are confirmed. Commands continue, because their outcomes are what shows the recovery.

## Test

`test_banner_warns_while_the_robot_does_not_read_the_commands`
