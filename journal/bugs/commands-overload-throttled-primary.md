# Commands overloaded a throttled primary beside an idle standby

## Found by

A model that tested planned moves, in a run without a move.

## Symptom

A driven robot with a primary of 128 kbit/s and a good standby lost 2 to 10% of its accepted commands.

## Cause

Commands and the feedback for the video together exceed the link. Small packets do not measure a link, so admission never refused one, and only a refusal made the standby usable.
Commands left the primary when they were already late, and returned as soon as its queue was shorter.

## Fix

A standby is usable for 4 s after every other path was unmeasured and had a queue of over 20 ms, which was growing or under a rate limit. The scheduler then chooses by risk.
Simulated, percent of the commands on time:

| Case | Before | After |
| --- | --- | --- |
| 50 commands per second, 20 and 25 ms of delay, 20 seeds | 96.4 | 99.9 |
| The same with 45 ms | 93.2 | 97.6 |
| 200 random cases with 90 to 300 kbit/s; 23 gain over 3 points, and none loses as much | 98.6 | 99.5 |

Without the evidence of growth or a limit, radio stalls raised the standby's share of the bytes by over 3 points in 33 of 300 cases, instead of 1.
Judging the primary by a multiple of its current or mean queue gave at most 99.2% where this fix gives 99.9%.

## Test

`ThrottledPrimaryTest.CommandsThatOverloadPrimaryTakeStandby`. `OpenThrottledPrimaryIssueTest.CommandsThatOverloadDistantPrimaryTakeStandbyInTime` is expected to fail.

## Cost

In 1 of 150 random cases with only small datagrams, a flow with a lifetime of 500 ms fell from 77 to 62%. Its primary had 107 ms of delay and 50 ms of jitter, and its standby was too narrow.
