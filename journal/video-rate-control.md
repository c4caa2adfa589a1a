# Video on recorded LTE uplinks

## Problem

With 0.2.0, two 1.5 Mbit/s cameras over two recorded uplinks, with 33 ms of camera delay and an operator 10 ms
away, were frozen for 11% (Verizon and T-Mobile) and 18% (Verizon and AT&T) of the time. The goal was 3 and 4%, at
1.8 Mbit/s or more for both cameras. One late packet freezes a camera for 4 to 6 frames: the deadline, the feedback,
and the next frame. So 3% allows about ten losses a minute, and the Verizon recording alone has about nine stalls.

## What others do

- SCReAM v2 (its Internet-Draft) sets the bit rate from a delay-controlled window and the round-trip time. It divides
  that by 1.2, and further when its send queue is long or frames exceed their nominal size.
- WebRTC lowers the encoder's rate by 5 or 10% per update while the data in flight exceeds a window. It measures the
  encoder's overshoot, corrects the target by at most half, and leaves the rest to a dropper in front of the encoder.

Both react to delay before loss, and compare the encoder's output with its target. Both have one path.

## Method

`FrameSender` and `FrameReceiver` need only a `Client`, so they ran in the simulator on 9e354a3's transport, with a
model of x264: 86% of the target, keyframes of twice a frame, and its measured lag. The operator's leg was a reserve
of 22 ms. That harness was throwaway code. Cells are the frozen time in % and the Mbit/s of both cameras. The first
two have eight seeds, and the third is the mean of six pairs of excerpts. Differences under 0.4 points are noise.

| Controller | Verizon, T-Mobile | Verizon, AT&T | Six pairs | Mbit/s at 0.5% random loss |
| --- | --- | --- | --- | --- |
| Follow the published rate, 90% of it on full paths | 6.3, 2.34 | 12.5, 2.09 | 10.5, 2.09 | 2.45 |
| Use 70% of it | 4.7, 2.19 | 9.6, 1.72 | 7.6, 1.89 | 2.33 |
| Halve at a loss, recover in about 1 s | 4.5, 2.16 | 7.8, 1.73 | 6.9, 1.84 | 2.12 |
| Cut in proportion to the frame age that the viewer reports, as SCReAM does with delay | 4.0, 2.13 | 7.6, 1.74 | 5.8, 1.85 | 2.44 |
| Lower each path's published rate by its delay spikes | 3.8, 2.19 | 6.0, 1.67 | 5.4, 1.81 | 2.46 |
| Only: a message leaves a path earlier as its slack shrinks | 4.8, 2.37 | 9.5, 2.10 | 8.1, 2.08 | 2.46 |
| **Both of the last two** (18d7c71) | 2.9, 2.19 | 4.6, 1.70 | 4.4, 1.82 | 2.46 |
| Both, with half the penalty for spikes | 3.4, 2.24 | 5.9, 1.84 | 5.0, 1.91 | 2.46 |

The last four rows also have the sink's final constants, which alone give 9.3% and 2.05 Mbit/s for the six pairs.

The viewer's reports were the best controller inside the plugin. But the viewer cannot tell a queue from a slower
path: with paths of 15 and 55 ms and a stronger gain, the rate fell from 2.6 to 0.8 Mbit/s without any loss. The
sender has the delay of each path, and its published rate serves every application, so the rule went there. It
replaced a term for the current queue, which gained nothing beside it.

## The goal is missed on the AT&T pair

docs/guide/video.md has the figures of real pipelines. With AT&T, every variant lay on one curve: about 4% at
1.65 Mbit/s, or 5.5% at 1.85. For 12 s of the minute the better link has under 1 Mbit/s, and the other stalls several
times a second. We chose the lower frozen time, because a blurred picture can be driven by and a frozen one cannot.

Slack is the strongest lever. Without the operator's leg, the same code gives 1.9% on both pairs. If the robot
subtracted that leg from its deadlines, it would give 2.3 and 3.6%. That needs the leg's delay in the robot's sender,
and is not built.

## Other attempts

| Change | Six pairs, from 4.4% | Result |
| --- | --- | --- |
| Two temporal layers, and no keyframe for a lost top-layer frame | 3.8% | Kept. At 0.5% random loss, 4.2% in place of 6.2%. A stall usually takes both layers. Of the tested encoders only VP8 has such layers, so x264 gains nothing |
| No halving after a failed keyframe | 4.2% | Kept all the same: it is for encoders whose keyframes are five times a frame |
| No second offer of a frame that was refused as `would_block` | 4.2% | Kept for the same encoders |
| No skipping of the encoder's input | 3.9% | Kept, and since made less eager. OpenH264 on two 750 kbit/s links went from 16% of its frames decoded to 86% with it, before the new sender |
| A scheduler risk for paths with recent spikes | Worse by 0.3 to 0.9 | It keeps traffic on the better path while that one stalls |
| An earlier release by the gateway's reorder buffer; a shorter queue budget | Within noise | |

## Wrong guesses

- That the bit rate was the main cause. At a third of the rate, the AT&T pair still froze for 4.6% of the time,
  because frames were striped over a path that was about to stall.
- That a short memory for spikes is best. 200 ms gave the most bits per freeze on the recordings, but behind a
  token bucket the rate returned before the bucket had refilled: 85% of the frames were decoded, and 96% with 600 ms.
- That the message rule is free. It concentrates a stream on one path, which empties that path's token bucket sooner.
  At 95 ms it cost 12 points there; 80 ms is the compromise.

## The ramp, and shared bottlenecks

Each path used to vouch for 1 Mbit/s plus 1.4 times its throughput. With 80% published and an encoder below its target, the loop gain was about 1.06, an unused path counted for little,
and the operator's leg started from nothing. So a takeover dropped 12 Mbit/s to under 2 for about 6 s.

The table is from a review's model of the elements and of x264 inside the simulator, with slices: four cameras of 3 Mbit/s, 12 seeds that were not used for tuning, 60 s each.
Cells are the frozen time in % and the Mbit/s. The recordings have queue reports. The first row's transport is about a dozen commits older. In the middle two rows, the new rate also reached the capacity prober by mistake.

| Rule | Modems | Seconds to 90% | Both paths behind 7 Mbit/s | Two modems of 5 Mbit/s | Policers | Verizon, T-Mobile | Verizon, AT&T |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.4 per path | 0.13, 8.9 | 8.9 | 0, 4.7 | 0.41, 4.1 | 0.16, 4.3 | 0.54, 6.0 | 3.8, 2.3 |
| 2 for the connection, and 8 on the operator's leg | 0.29, 11.1 | 1.8 | 0, 4.1 | 0.53, 5.0 | 0.29, 4.4 | 0.58, 6.9 | 3.9, 2.6 |
| That, with a plateau after a queue on all paths | 0.29, 11.1 | 1.8 | 0, 5.2 | 0.53, 5.0 | 0.29, 4.4 | 0.59, 6.8 | 4.0, 2.3 |
| **As built: 4 on the operator's leg, and spikes also lower an unmeasured link** | 0.16, 11.1 | 2.0 | 0, 5.1 | 0.72, 5.0 | 0.33, 4.3 | 0.62, 6.6 | 3.9, 2.3 |

- Behind a shared bottleneck each path measures the whole of it, so only the throughput bounds their sum. The higher gain overshot every 2 s, and the spike penalty then cut the rate to a quarter.
  The plateau remembers the throughput at that moment, and leaves it cubically. It costs the AT&T pair 0.3 Mbit/s, where both links often stall by chance at once.
- **The price is 0.2 to 0.3 points of frozen time on narrow modems and policers,** for a quarter more bits on modems.
- **The goal of 2% at 3.5 Mbit/s on the AT&T pair is missed.** Other seeds give 2.7 to 4.2%. Using 90% of each link gave 2.4% and 2.5 Mbit/s against 2.7% and 2.6, and no rule left that curve.
- **No bound at all on the operator's leg** gave 8.3 Mbit/s in a takeover's first second, against 5.0 with the factor 8, 2.7 with 4, and 1.1 before (ideal source, 10 seeds). All three new rules have the full rate after that second.
  But an operator's link of 4 Mbit/s lost 40% of it without a bound, and 70% with 10 ms of jitter. The factor 8 lost 0 and 7%, and 4 loses 0 and 0.8%. A policer of 4 Mbit/s on that leg now costs 20% of the first second, against 0.4%.
- Half the spike penalty with 80% of each link gave 4.6 Mbit/s on the shared bottleneck, and less on narrow paths. A slower rise in the sink cost a second of the ramp, and gained nothing.
- Concealing frames with only a quarter of their slices would save 0.1 to 0.2 points. Not done: most of such a picture would be a guess.

## Four faults of that rule

Real daemons carried 4.1 Mbit/s behind the shared bottleneck, where the model had 5.1. A log of the sink's rate showed why, and the model agreed better once its encoders also started at their full rate.
Cells are from that model unless stated, with 6 to 20 seeds of 20 s, or 60 s on recordings.

| Fault | Change | Gain |
| --- | --- | --- |
| The cameras' first keyframes caused a plateau at 2 Mbit/s, for 7 s | The traffic must have lasted 1 s | 4.68 to 4.82 Mbit/s, with the shorter memory below |
| The plateau was above the capacity, so the queue returned every 2 s | A factor of 1.1 instead of 1.2 | 4.82 to 5.13; real daemons 4.6 to 4.7 with all of the above |
| Each saturation then cut the rate to a quarter | For 1 s, spikes leave 70% of the plateau, or of the best link's rate | 5.18 to 5.31; real daemons 4.7 to 5.0. A drop of that hop from 20 to 4 Mbit/s costs 0.3 Mbit/s more |
| A stall of the operator's link of 400 ms every 4 s lowered the proven rate | There, spikes lower only the measured link rate | 2.28 to 2.67 of 3 Mbit/s, and the stalls take 10%. A link under about ten times the traffic still loses more |
| A radio link that once looked like a shaper kept 2.4 Mbit/s for a minute, at a capacity of 30 | A second's traffic beyond the bucket's depth disproves the shaper | The two runs that we traced had 4.5 and 6.5 Mbit/s, against 8.6 and 11.3 in other runs of their seeds. The mean of 12 seeds hardly changed |

The memory for spikes is 350 ms instead of 600. On the AT&T pair, 200 to 300 ms gave 0.15 to 0.3 Mbit/s more without more freezes, and policers no longer need the longer one.

**The AT&T pair's goal of 2% at 3.5 Mbit/s is still missed.** The seed selects the start of each recording, and matters more than any rule: 20 new seeds range from 2 to 9%, with 4.6% at 2.4 Mbit/s before and about 4.7% at 2.6 after.
About 25 variants on other seeds lay between 2.5% at 3.0 Mbit/s and 3.9% at 3.4. They changed the penalty, its threshold and its cap, the queue budget, the throughput factor, the skipping of frames and the keyframe interval.
Even without the controller's delay limit, the result was 2.7% at 3.1. The T-Mobile pair has 0.6% at 8.3 Mbit/s on 12 seeds.

What failed:

- **The delivery rate during the queue as the plateau** gave 4.95 Mbit/s, and **the best link's rate** 4.94. Both are less than the simple factor, and the second ignores other senders.
- **A frame's slices leave a path as early as a message's fragments do** ([the patch](patches/frames-leave-paths-early.patch)). Modems froze 0.18% instead of 0.32%, and no seed of 20 exceeded 0.6% instead of five.
  But the rule resists the slower path also after a death: with heavy jitter, 92% of the next 500 ms was on time instead of 99.6%. Suspending it while a path is overdue gave 97%, and lost the whole gain.
- We had guessed that the receiver's early give-up after 55 ms of silence caused those freezes. Without it they are the same. A lifetime of 180 ms halves them, so the frames are late after a handover.

[Later tracing](video-freezes.md) halved the freezes on modems by other means.

## Following the local queue

With queue reports, the cameras still used only 2.6 of the AT&T pair's 7.8 Mbit/s. A log of the rule's terms showed three limits. The link's mean rate took 10 s and more to follow a rise. Chance stalls on both links
started a plateau. And the spike penalty paid for dips that the local queue shows within 10 ms.

So a link whose local queue was long in the last 10 s has its own rule, and all other paths keep theirs. The table is from [the newer model](video-freezes.md#method), with 4 seeds of the whole recording of 140 s. Differences under 0.3 points are noise.

| Change, on the AT&T pair | Frozen, % | Mbit/s |
| --- | --- | --- |
| None | 3.6 | 2.5 |
| Only: no plateau | 3.5 | 2.7 |
| Only: a spike penalty of 5 instead of 25 | 4.5 | 2.9 |
| That, and the rate falls with the link's backlog | 3.4 | 2.8 |
| That, and no plateau | 3.7 | 3.1 |
| That, and the current link rate instead of the mean | 3.8 | 3.4 |
| The send queue's length instead of the backlog, with the penalty of 5 | 4.2 | 2.8 |

As built, the penalty is 7, and the rate falls between 16 and 32 ms of backlog. These seeds, and the last pair of recordings, were not used for tuning. The seeds only select other parts of the same recordings.
The second row includes the two changes for modems, which gave the AT&T pair up to 0.3 points.

| Frozen %, Mbit/s | Verizon, T-Mobile | Verizon, AT&T | T-Mobile, AT&T | Two modems of 5 Mbit/s | Both paths behind 7 Mbit/s | Shapers |
| --- | --- | --- | --- | --- | --- | --- |
| Seeds | 24 | 24 | 24 | 10 | 10 | 10 |
| Before | 0.77, 8.7 | 4.4, 2.7 | 1.1, 7.3 | 0.48, 5.7 | 0, 5.2 | 0, 5.8 |
| After | 0.57, 9.3 | 3.7, 3.5 | 1.1, 7.7 | 0.23, 6.1 | 0, 5.2 | 0.08, 5.9 |

Real daemons and x264 gain less. On seeds 1 to 9, the T-Mobile pair went from 1.02% at 7.7 Mbit/s to 0.93% at 8.2, and the AT&T pair from 4.1% at 2.6 to 3.3% at 3.1.
With concealment that may end after the deadline, which we rejected, they have 0.66% at 8.2 and 2.8% at 3.2, with 0.7 and 1.1% of concealed frames, and a PSNR of 26.2 and 22.9 dB against 22.3 for SRT and 22.1 for RTP. **Both still miss their goals,** which are 0.6% at 8 and 2% at 3.5.

- Without queue reports, a penalty of 10 cost 0.7 points for 0.3 Mbit/s. That is why the rule needs a local queue.
- A single camera's frames are themselves a backlog. From 12 ms, the rule cost it a fifth of its rate on narrow modems. From 16 ms it costs 7%, and the frozen time falls from 2.4 to 0.3%.
- Skipping the plateau for 5 s after a long local queue cost 0.1 Mbit/s behind a shared bottleneck, because the first keyframes fill the modems. 300 ms costs nothing.
- No gain: a penalty for outages, avoiding the path with more outages (worse by 0.8 points), a shorter queue budget (worse by 1.7 and more), a faster rise, and fewer or quicker retries in the sink.

**The AT&T pair's goal of 2% is out of reach of any rate rule.** At a fixed 0.56 Mbit/s the same seeds freeze 3.3%, against 3.7% at 3.5 Mbit/s. Verizon's link stalls for 80 ms or more about every 8 s, and AT&T's is then often stalled too.
The frames that are in the modem at that moment are late, and the next keyframe takes over 120 ms. Both links are entirely silent for only 0.25% of the time in such gaps, so a sender that knew the future would do far better.
A lifetime of 180 ms gives 3.0%, and subtracting the operator's leg at admission 3.5%.
