# Lower priorities made control late on the robot's own slow link

## Found by

A model that checked recorded histories. The policer's part was a lead of a model that tested other fixes.

## Symptom

- On 300 kbit/s, an overload with a lifetime of 400 ms or more left as little as 1% of control on time. The worst cases were new since 0.3.0.
- On 600 kbit/s with a buffer of 50 ms, 60 to 98% of control arrived.
- Under a policer, `normal` was refused while `low` was sent.

## Cause

- Only admission had kept single datagrams from using the slack of control, and it does not for a long lifetime. A link that never became idle
  also kept a queue of one or two packets, which passed for its delay. The idle period of 2 ms was too short to reveal that.
- The queue budget left out the packet's own link time.
- `normal` had to leave half of a reserve of tokens, and one batch of `low` took more than the other half.

## Fix

A longer lifetime leaves the shortest one its slack, less two link times. It also leaves a busy link idle for up to two packets' time if its delay has risen, and every 3 s
in any case. Backlog and packet stay within 45 ms. `normal` needs no reserve while `low` is sent. Percent of control on time, simulated, 20 seeds:

| Link; the overload's lifetime | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| 300 kbit/s; 400 ms | 65.8 | 82.5 | 100 |
| 300 kbit/s; 1 s | 65.3 | 88.5 | 100 |
| 200 kbit/s; 400 ms | 81.0 | 52.1 | 100 |
| Sensor data under a policer of 1.5 Mbit/s, with 0.4% loss | 92.8 | 92.6 | 99.5 |

Without the period every 3 s, the third row had 54% (6 seeds): traffic that starts with the connection inflates the least delay too.
In one run each of the finder's real set-up, while the longer idle periods still applied to all traffic, 300 kbit/s had 98 to 100%. The short buffers had 94 to 100%, and 73 to 98% without the limit of 45 ms.

## Still open

| Case | Attempt | Result |
| --- | --- | --- |
| A steady 128 kbit/s: 99.4% simulated, and just under 99% in two real runs. One sensor packet leaves control only 9 ms | Admission leaves time for 360 or 450 bytes instead of 300 | 99.8 and 99.9%, but only by refusing 80 and 100% of the sensor data that fits |
| A fall from 10 Mbit/s to 128 kbit/s. About 400 ms later, a burst of up to 20 kB more enters the full queue | No capacity probes while the predicted queue exceeds 75 ms | No change |

## Test

`SlowLinkTest.ControlIsOnTimeBesideOverloadWithLongLifetime`, `PlacementTest` and `PolicedLinkTest`.

## Cost

An overloaded link of 200 to 300 kbit/s carries 2 to 4% less. Where a buffer of 50 ms counts bytes, so that small packets fitted anyway, control on 600 kbit/s has 98.8% instead of 99.8%.
For all traffic, the longer idle periods made accepted datagrams expire, and slowed the recovery from a dip.
