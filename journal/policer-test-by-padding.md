# Testing a policer with padding instead of keyframes

## The problem

`policed-keyframes` had 99.595% on time for a limit of 99.6%, where random loss leaves 99.8%. We had taken the rest for the one keyframe that shows the policer.
A trace of 150 s disproved that: the sender forgets a bucket 30 s after its measurement, so **every robot lost another 14 to 22 datagrams of a keyframe every 35 s**.
Its trains of padding follow only refusals, and with a second path there are none.

## The choice

A keyframe is a batch of at least 16 packets that no other such batch follows within 300 ms. After the next frame of its priority, the sender repeats its bytes as padding
on each usable path that has had no burst of half that size, or whose policer expires within 10 s. The policer then drops padding. There is none on a metered, limited or
unmeasured path, after a refusal, to an overloaded peer, or for more than 25 ms of the link.

Percent on time, simulated, 20 new seeds; the standard errors are under 0.01:

| `policed-keyframes` | Before | After | Overhead before and after, % |
| --- | --- | --- | --- |
| As it is, with 2 s of warm-up | 99.643 | 99.744 | 16.4, 17.3 |
| Without the warm-up | 99.484 | 99.578 | 16.7, 17.9 |
| For 150 s | 99.575 | 99.768 | 16.5, 17.3 |

The very first keyframe still meets the policer in half of the robots. Search seed 3500012, an expected failure until now, rises from 97.9 to 98.6% (40 seeds).

On 800 random scenarios with keyframes of 16 to 50 packets, the missed share changes by these points: policers −0.05 ± 0.02, shared cells +0.02 ± 0.02,
recordings +0.005 ± 0.004, and the other kinds 0.00.

## What lost

| Variant | Result |
| --- | --- |
| Repeating every large batch at once | 99.756% in the first row. But where all frames are large and all paths policed, the padding takes tokens that they need: +0.08 ± 0.03 points, and 3 in one case |
| Testing only the paths that take turns | 99.706% in the last row. The first losses make the scheduler avoid a policed path until after its bucket has expired |
| A longer lifetime of the bucket (not built) | It would keep the published rate low for longer after a policer's end |
