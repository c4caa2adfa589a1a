# A standby was used beside a good primary

## Found by

A model that tested the clients and the timing, after the [fix for an unused standby](C8-standby-unused.md).

## Symptom

A metered standby took all traffic for up to 110 s after one run of losses. Control with a short lifetime took the standby, and up to 43% of the video was lost with no fault.

## Cause

One run of four losses marks a path as lossy, and only packets on it end the mark. Each flow judged the primary by its own lifetime, and the standby was removed for video
before the sender looked for paths that overtake.

## Fix

Loss frees the standby only from five runs, and until 5 s after the latest. The primary is judged by a lifetime of at least 150 ms. Overtaken paths are marked first,
so all traffic follows if only the standby can carry a short lifetime. Simulated, 20 seeds; percent of video on time, and the standby's percentage of the bytes:

| The primary has | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| 0.3% loss in runs of 3 | 99.7, 1 | 99.9, 67 | 99.7, 1 |
| 10% loss for 1 s of 60, `economy` | 99.8, 0 | 100, 96 | 99.8, 14 |
| 1.2% loss | 98.9, 3 | 99.9, 88 | 99.7, 78 |
| 2% loss in runs of 3 | 98.2, 4 | 99.9, 96 | 99.5, 73 |
| 45 to 55 ms of delay, and control an 80 ms lifetime | 100, 4 | 92.7, 6 | 99.9, 4 |
| 30 to 45 ms of delay, and control a 50 ms lifetime | 58.6, 7 | 58.6, 7 | 100, 99 |

A model that tested this fix found that video also followed onto a narrow standby, where its queue left 6% of control on time at 1 Mbit/s.
A limit of 30% of the standby's capacity ended that; at 45%, control had 89% on 5 Mbit/s. [A later fix](C4-short-lifetime-displaces-video.md) covers narrower standbys.

## Test

`PathFailoverTest.VideoDoesNotFollowShortLifetimeOntoNarrowStandby`,
`PathFailoverTest.RareRunsOfLossesLeaveStandbyUnused`, `StandbyIsUnusedAgainAfterLossesOfRarelyProbedPrimary` and `ShortLifetimeOnStandbyOvertakesNoVideo`.

## Cost

In the fifth row, control is 99.0% on time instead of 100% (0.3.0: 98.9%). In the last, the standby carries everything.
