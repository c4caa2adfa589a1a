# Freezes at handovers and stalls

## Problem

With [slices](video-slices.md), random loss froze nothing, but two modems with four handovers a minute froze the picture for 0.63% of the time, and half of 30 benchmark runs exceeded the goal of 0.6%.
One handover that freezes all four cameras already costs 0.7% of a run of 20 s.

## Method

The plugin's `FrameSender` and `FrameStream` ran inside the simulator, with a model of x264's frame sizes, and logged each packet's path, each drop at the gateway and each shown frame.
That harness was throwaway code. We then logged the parts at real sources, which showed a cause that the model lacks, because its concealment takes no time.

## Causes

A handover stalls a modem for 50 ms. A frame has 150 ms. The age bound of the faster path takes 60 ms of it, that of the slower path 73, and the operator's leg 21. So a frame survives only if nothing else costs over 5 to 20 ms.
In the model, refusals and late keyframes caused almost no freeze. Nine in ten began with a frame that was lost entirely or mostly.

| Cause | Change | Frozen, %, in the model (120 seeds) | Seeds over 0.6% or 135 ms |
| --- | --- | --- | --- |
| | None | 0.36 | 25 |
| The hold awaited one planned confirmation. That cost 9 ms on average, and released two or three frames together, whose excess took the slower path | Any feedback on the fastest path ends it | 0.25 | 12 |
| The gateway gave up on a stalled path 20 ms plus the operator's leg before a successor's deadline. It then dropped datagrams with 25 to 40 ms left | The margin is 10 ms | 0.13 with both | 7 |
| A frame with most of its parts arrived with under 10 ms left. Its concealment ended after the deadline, so the source dropped it and all frames up to a keyframe | Tried and rejected: concealment that starts on time may end 20 ms late | Not modelled | |

On 200 further seeds, the first two changes gave 0.13% instead of 0.36%, and 7 such seeds instead of 51. The third cause began about half of 27 freezes in two real runs. The smaller margin had made it more frequent.

The benchmark, with real daemons and x264 on an idle machine, gave these figures for modems on seeds 1 to 30:

| Version | Frozen, %: mean and worst | Runs over 0.6% | Age p99, ms |
| --- | --- | --- | --- |
| Before | 0.63, 1.93 | 15 | 121 to 174 |
| The first two changes | 0.26, 0.86 | 4 | 117 to 130 |
| All three, with 16 runs at once instead of 11 | 0.29, 0.98 | 6 | 117 to 131 |

So the third change showed no gain on modems, although the fuller machine may hide one. It did on [recorded LTE](video-rate-control.md#following-the-local-queue), where frames are small and stalls frequent.
**One real run in five still exceeds 0.6%.** The review's script passed all four cases on seeds 1, 3, 41 and 42, and missed on modems with seeds 2 and 43:

| Case | Frozen, %, on seeds 1, 2, 3, 41, 42 and 43 | Age p99, ms | Mbit/s |
| --- | --- | --- | --- |
| 0.5 and 1% loss | All 0 | 103 to 117 | 11.7 to 12.0 |
| Modems | 0, **0.66**, 0.52, 0.18, 0, **0.73** | 119 to 130 | 11.3 to 11.7 |
| Both paths behind 7 Mbit/s | All 0 | 116 to 127 | 4.8 to 4.9 |

Two earlier runs of seed 3, on a host with a load average of up to 320, had ages of up to 2 s, and froze up to 10%.

**The third change is not in the product** ([patch](patches/late-concealment.patch)). It treated concealment like decoding: every part was on time, and the frame had the flag and its true age.
But a frame could then leave the source 170 ms old, and "never late" would need an exception. That costs 0.3 to 0.5 points of frozen time on recorded LTE. The script's runs above include the change.

The released code (ccda2d57) and 4b634249 then ran alternately, three times four new seeds each. With loss, both froze at most 0.2%.
On modems, the three series froze 0.2, 0.3 and 0.9% against 0.4, 0.9 and 0.6%. In the released code's first and last series the host withheld processor time, and one run of each was overloaded. The last had up to 1.7% and 266 ms.
On that code and an idle machine, the review's script passed seeds 1, 2 and 3, each run once. Modems froze 0, 0.38 and 0.34%, and the other cases not at all.

## Costs

- After the death of the faster modem, the median of the video's longest gap is 86.5 ms instead of 84.2, and 98.83% of the run's video is on time instead of 98.87% (12 seeds of 48 robots).
- The share that is on time in the first 500 ms is unchanged: 99.22% against 99.20% (16 seeds), and 96.6% against 96.7% if only the uplink dies. In the latter case, a model that tested the change counted 164 lost datagrams instead of 140.
- With 30 ms of jitter, commands gain 1.4 ms in the median and 5 ms at the 99th percentile, because they wait for the robot's video.

## What lost

| Option | Frozen, % | Why not |
| --- | --- | --- |
| No hold for video | 0.06 | Only 97% is on time after a path's death, and 99% is promised |
| Video takes turns only with a path within two jitters, instead of four | 0.07 | 98.5% after a death. Four seeds had shown 99.7%, and only sixteen more showed the loss |
| Feedback on any awaited path ends the hold | 0.13 | More video takes the slower path, which delays commands by 1.3 ms with heavy jitter |
| A gateway margin of 5 ms | The same | A timer may be 8 ms late |
| The scheduler subtracts the operator's leg, a shorter queue budget, or a shorter keyframe interval | 0.29 to 0.40, against 0.29 (40 seeds, alone) | No gain |
| [Frames leave a path early](patches/frames-leave-paths-early.patch) | 0.28, against 0.29 (40 seeds, alone) | In this model it only turns lost frames into mostly lost ones |
| Conceal a frame that has a quarter of its parts | 0.13 | No gain beside the two changes |
| Continue, with the flag, after up to two lost frames | 0.01, and 2.6 instead of 3.7 on the AT&T pair | Modelled, not built. The whole reference picture would be a guess, and the picture must freeze if too much is missing |

We had guessed that the give-up after 55 ms of silence mattered, as before. It does not. Nor did a lifetime of 180 ms alone remove the freezes (0.17%), because the telemetry's deadline ends the gateway's wait.

## The bound

In the remaining freezes that we traced, the datagrams reached the gateway with less time than the operator's leg needs, mostly on the slower path. Only a shorter hold, a longer lifetime or `clock_error_ms` gives them more.
Real daemons freeze twice as much as the model. We did not trace that remainder.

We looked at four concealed pictures of a rendered drive with 30 handovers a minute, from the worst to the median PSNR. One had a ragged edge and a smeared strip at the bottom. In the others we saw no clear damage.
