# Jitter made an idle link seem slow

## Found by

The search with operators, at seed 41001964.

## Symptom

Under an even stream of single datagrams, the estimate of a 20 Mbit/s link with 21 ms of jitter fell to 0.24 Mbit/s. Commands were refused, and a relay lost them.

## Cause

A datagram that happened to follow a feedback packet formed a pair, whose jitter became the first rate. At that rate other packets seemed to wait.
Their arrival spacing was only their send spacing, which lowered the rate further, most of all for small packets.

## Fix

A packet whose queue delay is below six mean deviations of the jitter proves no busy link, so its effect on the rate is bounded.
Simulated means of 20 seeds (10 where marked †). The first two columns are refusals per run. The last is the percentage of control on time on overloaded links of 0.4 to 1.2 Mbit/s with 20 ms of jitter.

| Rule | 53 datagrams/s, 21 ms of jitter | 187 datagrams/s, 14 ms | Slow links |
| --- | --- | --- | --- |
| Before | 24.4 | 4.5 | 97.49 |
| A spaced packet below four deviations never lowers the rate† | 1.2 | 1.0 | |
| Below six† | 0.1 | 0.3 | |
| Below five, and nor does the first pair of a train | 0 | 0 | 97.22 |
| **Below six, and with a precise mean only spaced packets are bounded, to a third of it** | 0 | 0 | 97.42 |

## Test

`RecoveryTest.EvenStreamOnIdleLinkWithJitterIsNotRefused`.

## Cost

On those slow links, 71.7 instead of 71.9% of all datagrams are on time.

A first train of three packets can measure twice the rate. Counting its first pair with up to two deviations also left no refusals, but gained nothing measurable,
and the seeds of two public targets then missed their limits by 0.01 and 0.03 points. It was not kept.
