# Two wrong estimates keep large batches refused

## Found by

Models that tested the sender on real daemons. The second bug is open.

## Symptom and cause

- On a 1 Mbit/s link, the first 29 kB message overflows the buffer, which passes for a policer. Messages that just fit 300 ms are then refused, and 8% of
  the control is, apparently behind the trains that test the bucket. Without the policer model, all is on time; 0.3.0 has 99% of the messages.
- After a 3 s dip of a link with 30 ms of jitter, frames of 20 datagrams are refused for 15 to 30 s. A train is sized by the dip's rate, so it is shorter than the jitter. 0.3.0 is the same.

## Attempts

Simulated, 8 seeds, percent on time. None was kept.

| Attempt | Gain | Cost |
| --- | --- | --- |
| A train that queues for 60 ms, at 1.5 times the bucket's rate, ends the policer | None | |
| The same at any rate | Messages 0 to 78, control 91.5 to 97.8 | It also ends a true policer on a slow link, which then drops 1.3% of what is sent |
| After a refusal, a train lasts 16 mean deviations of the jitter | Frames of 20: 66 to 96. Frames of 40: none | On a true 0.3 Mbit/s link, control has 99.6 instead of 100, and sensor data 95.5 |

## Test

`OpenSenderIssueTest.MessageThatOnceOverflowedBufferIsAdmittedAgain` and `LargeFramesReturnAfterDipOfLinkWithHeavyJitter` are expected to fail.

## Later fix of the first bug

A link and its buffer are a token bucket with the link's rate. So a bucket with at least 0.85 of the measured link rate starts no limit, and the first test passes (now in `SlowLinkTest`).
On 20 seeds, misses fell from 16.5% to 0 with a ratio of 0.8, and to 0.4% with 0.9. True policers at half to all of a slow link's rate then waste 1.3% or 0.65% of the transmitted datagrams instead of 0.45%.
