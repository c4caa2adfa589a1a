# Control was late on a very slow link

## Found by

A model that tested timing.

## Symptom

On an uplink of 128 kbit/s, sensor data left 71 to 78% of control on time.

## Cause

The link meter took any spacing above 30 ms for a stall, and so measured no rate below 350 kbit/s. The sender's own queue then passed for that of a shared hop,
and the resulting limit prevented the padding that would have corrected the rate. One large packet also passed for the burst of a shaper.

## Fix

A spacing is a stall only if it exceeds what the rate and the two previous spacings explain. Short trains of padding continue under a limit. A shaper's burst needs three
of the largest packets. Admission leaves the link time of one sparse packet. Simulated, 20 seeds, percent of control on time:

| Uplink | Before | After |
| --- | --- | --- |
| 128 kbit/s | 65.2 | 99.8 |
| The same with 50 commands/s | 73.7 | 99.1 |
| The same with sensor data of 500 bytes | 90.7 | 99.7 |
| 200 kbit/s | 88.2 | 99.9 |
| From 6 s after a fall from 10 Mbit/s to 128 kbit/s | 82.6 | 96.4 |

Trains of 28 ms at the link's rate gave 99.5% in the last row, but took a fifth of an overloaded hop from 30 robots with even traffic.

## Test

`SlowLinkTest` in `tests/regression/overload_test.cpp`.

## Cost

Those robots deliver 1.5% less.
