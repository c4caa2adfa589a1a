# The page said "100% arrive" in an outage

## Found by

A model that used the page in a browser window.

## Symptom

With both modems cut, the page stayed green for 1 s after "No contact". With only the downlink cut, that took 1.6 s, and the robot had already stopped.

## Cause

The ratio counted only commands that had an outcome, which a lost one gets last.

## Fix

The console passes on loss hints, which follow from the robot's acknowledgements and wait for no disk. The page shows the lower of two ratios: of the commands without a hint
400 ms and a round trip after they were sent, and of the outcomes so far. It is 0 after ten lost commands in a row, and while the robot is unreachable. A cut downlink shows after 0.7 s.

Two earlier versions counted a late outcome as a loss. A timeout of 150 ms raised false alarms on a healthy link, where outcomes took 49 to 564 ms.
One of 650 ms did so with an `fdatasync` of 300 ms, as a tester found. With 600 ms, "0% arrive" was in 138 of 148 samples, and is now in none of 151.

## Test

`test_banner_warns_of_a_cut_downlink`, and the last two tests of `tests/web/page_input.test.mjs`.

## Cost

None.
