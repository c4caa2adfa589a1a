# A driven robot failed over to a second dead modem

## Found by

A model that tested timing.

## Symptom

When both modems died together beside a good third path, 89% of the next 500 ms was on time.

## Cause

The second modem was probed once per frame, and took the traffic until its own timeout.

## Fix

With three unmetered paths, a driven connection probes all of them with every confirmation. Just after the fastest one times out, it takes the path that was heard last.
Simulated, 20 seeds, percent on time in the first 500 ms:

| Rule | Video | Sensor | Control | Commands |
| --- | --- | --- | --- | --- |
| Before | 88.5 | 91.7 | 91.7 | 92.0 |
| The probes alone | 97.0 | 96.0 | 96.2 | 96.1 |
| **And the path that was heard last** | 99.8 | 99.9 | 98.6 | 100 |

Control does not wait for confirmations beside video. A lossy or distant third path beside two modems changes neither the share on time nor the latency.

## Test

`PathFailoverTest.DrivenRobotSkipsSecondModemThatDiesWithTheFirst`.

## Cost

With three unmetered paths and 50 commands per second, a driven robot's overhead is 65% instead of 46%, and 48% instead of 40% on modem links.
