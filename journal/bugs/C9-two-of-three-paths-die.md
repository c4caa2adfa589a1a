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

Light traffic of any robot got the same probes later, and a hold that has timed out waits for their answers. Simulated, 20 seeds:

| Traffic; delays in ms, with the survivor in bold | Before | After | Overhead before and after, % |
| --- | --- | --- | --- |
| 10/s; 15, 20, **30** | 84.2 | 100 | 40, 72 |
| Irregular, 2/s; 15, 20, **30** | 63.8 | 100 | 135, 159 |
| The same; 15, 35, **40** | 71.1 | 95.2 | 134, 164 |
| The same; 15, **35**, 40 | 92.7 | 89.5 | 134, 163 |

In the last two rows, the lifetime hardly covers a round trip on the survivor and the transmission.

## Test

`PathFailoverTest.DrivenRobotSkipsSecondModemThatDiesWithTheFirst` and `LightTrafficSkipsSecondModemThatDiesWithTheFirst`.

## Cost

With three unmetered paths and 50 commands per second, a driven robot's overhead is 65% instead of 46%, and 48% instead of 40% on modem links.
