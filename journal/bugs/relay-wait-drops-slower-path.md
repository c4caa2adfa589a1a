# The gateway dropped the slower path's video for a distant operator

## Found by
A model that measured takeovers at several distances.

## Symptom
With stated clock errors and an operator 45 to 55 ms from the gateway, 0.25 to 1.0% of the video was lost, against 0.1% of random loss at 40 or 70 ms.

## Cause
The gateway ends its wait for a missing datagram earlier by the operator's round trip, so that the datagrams behind it can still cross the
second leg. With 20 to 40 ms of apparent slack, that left a wait of 10 to 20 ms, which is less than two working modems differ.

## Fix
The wait is shortened only if at least 25 ms of it remain. Percent of the video missed, means of 20 seeds:

| One way to the operator | 40 ms | 45 | 50 | 55 |
| --- | --- | --- | --- | --- |
| Before | 0.105 | 0.246 | 0.608 | 1.001 |
| After | 0.102 | 0.098 | 0.097 | 0.096 |

Passing the one-way age instead of the round trip only moved the peak to 100 ms.

## Test
`ReorderWaitTest.DistantOperatorReceivesVideoOfSlowerPath`
