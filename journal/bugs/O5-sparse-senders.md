# O5: robots that send little leave a lossy gateway slowly, and lossy robots empty a good one

## Found by

A model that tested membership, and one that ran `RobotsWithLossyLinksStay` with other seeds.

## Symptom

Robots with under 75 datagrams per second needed 9 s to over 40 s to leave a gateway with 6% loss. If half of a small fleet had bad links,
one gateway had three quarters of such robots in 6 of 60 runs, and lost them.

## Cause

The fast loss average was used only if one robot's own sample was large, although the gateway decides by the mean of all. Robots without
any loss, which nearly disprove a gateway's loss, counted no more than undecided ones.

## Fix

The fast average applies from 20 datagrams per second if the gateway has enough robots. One loss then marks a robot, and it works only below
1.5%, so that a gateway with the same loss does not look better by chance. Each robot for which a direction works offsets three for which it fails.

Seconds until the last of about 12 robots had left, as the median and maximum of 30 seeds:

| Datagrams per second | Loss | Before | After | Runs within 5 s |
| --- | --- | --- | --- | --- |
| 25 | 6.2% | 23, over 40 | 4.9, 10.6 | 18 |
| 25 | 8% | 7.7, 12.3 | 4.2, 9.6 | 27 |
| 50 | 6.2% | 25, over 40 | 4.4, 6.4 | 25 |

With a common loss of 3.5% or 2% at 25 per second, nobody moved in 48 runs of a minute. With half of the robots lossy, nobody moved in 60 runs.

[A comparison of estimates](../lossy-gateways.md) has since replaced these thresholds. They left open the remaining runs above, and robots with under 20 datagrams per second. At 10 per second, 50 robots had not all left after 40 s.
Extending the rule to them was not tried, because a single outage of 100 ms would look like 4% loss for seconds.

## Test

`SparseSenderTest` and `RobotsWithLossyLinksStayIfTwoOthersOfTheirGatewayLoseNothing`.

## Cost

A gateway at which most sparse robots lose 1.5 to 2% no longer takes robots that flee a worse one.
