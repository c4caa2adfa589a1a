# An even stream stayed refused after its link had been very slow

## Found by

A model that checked the clients' history against the promises.

## Symptom

After 4 s at 30 to 100 kbit/s, a third of the streams of single datagrams stayed at 33 to 65% on an idle link of 8 Mbit/s. 0.3.0, which could not measure so low a rate, recovered.

## Cause

1. While the link seemed full, `OnsetDetector` kept its last standing delay. So the queue never ended for the controller, and `LinkMeter` took the link for shared and ignored spaced packets.
2. Admission paced the stream at the estimated rate, which therefore confirmed itself. No padding tested it, because the model had a backlog at each refusal.

## Fix

The standing delay falls with the measured delay on a full link too. A refusal starts a train if neither a train nor a delay has confirmed the rate for 1 s.
Simulated, 20 seeds of 16 robots, percent on time from 3 to 8 s after the dip:

| Rule | 300 bytes | 1,000 bytes | 1,000 bytes, 12 ms of jitter |
| --- | --- | --- | --- |
| 0.3.0 | 100 | 99.98 | 99.99 |
| Before | 92.1 | 96.4 | 98.7 |
| Trains, except under a rate limit | 92.1 | 96.5 | 98.8 |
| Trains | 100 | 99.98 | 100 |
| The standing delay | 100 | 100 | 99.8 |
| **Both** | 100 | 100 | 99.99 |

## Test

`RecoveryTest.EvenStreamReturnsAfterLinkWasVerySlow`.

## Cost

On a link that stays at 128 kbit/s under 1.9 Mbit/s of traffic, 87.9% of control is on time instead of 89.1% (100 seeds, which range from 60 to nearly 100%).
