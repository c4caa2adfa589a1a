# The page said "100% arrive" in an outage

## Found by

A model that used the page in a browser window.

## Symptom

With both modems cut, the page stayed green for 1 s after "No contact". With only the downlink cut, that took 1.6 s, and the robot had already stopped.

## Cause

The ratio counted only commands that had an outcome, which a lost one gets last.

## Fix

A command counts as lost once 650 ms and a round trip have passed without an outcome. The ratio is 0 after ten such commands in a row, and while the robot is unreachable.

A first version allowed 150 ms, and raised false alarms. An outcome waits for the group commits of the robot and the gateway: 996 commands on a healthy link took 49 to 564 ms.
A cut of the downlink alone therefore still takes about 0.9 s to show.

## Test

`test_commands_without_an_outcome_do_not_count_as_arrived`, and the last test of `tests/web/page_input.test.mjs`.

## Cost

None.
