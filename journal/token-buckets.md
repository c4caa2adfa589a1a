# Measuring policers and shapers

## The problem

The first policer model ([path-model.md](path-model.md)) fitted a line to the bytes delivered until each loss. Two runs of losses
always lie on a line. If the scheduler avoided the path in between, the bucket overflowed, and the slope was as low as a fifth of
the rate. 17 of 120 policer scenarios of `mpdgram search` failed. Under overload, packets also waited for tokens until their
deadline allowed no more, which raised the p99 latency of `scenarios/stress/policer.toml` from 37 ms in 0.2.0 to 121 ms. Shapers had
no model: behind 1.5 Mbit/s of `tbf`, the published rate reached 2.5 Mbit/s.

Figures are simulated unless stated. "Search" is those 120 scenarios, "random" is 60 others with buckets of 15 to 200 kB, "keyframes"
is 40 with policers that only bursts exceed, and "lossy" is 48 with random loss, burst loss and handovers, but no policer.

## Policers

For a given rate, a replay of the recent packets gives the bucket's level at each one. That is exact whether or not it overflows.

| Estimator | Search: failed, goodput | Random: missed, wasted | Keyframes: missed | Lossy: refused |
| --- | --- | --- | --- | --- |
| A line through the losses (0c16164) | 14%, 95.2 | 11.4, 0.81 | 4.3 | 0.80 |
| Replay, at rates of lines through pairs of runs | 13%, 94.2 | 10.4, 0.40 | 4.0 | 0.08 |
| The same, then a scan in steps of 1% | 6%, 95.9 | 10.3, 0.43 | 3.0 | 0.18 |
| Branch and bound over all rates | 10%, 96.0 | 10.9, 0.37 | 2.6 | 0.56 |
| The same, with a bound on one run's evidence, and only new losses for a new bucket | 1.7%, 97.4 | 9.5, 0.36 | 2.5 | 0.03 |

Single changes, each against the build of its moment:

| Change | Gain |
| --- | --- |
| Under overload, a batch needs tokens to be admitted | The p99 of `policer.toml` 123 to 27 ms, at the same goodput |
| The receiver reports before missing packets push arrivals out of the Ack Vector | The 32 hardest search scenarios: 6% failed to none. Delivered packets had been missing from the replay |
| Two losses at a known bucket confirm it without changing it | The same 32: goodput 93.1 to 94.2 |
| A truncated keyframe takes the lowest rate that fits | Wasted with keyframes beside a clean path: 0.42 to 0.37% |
| Losses around a queue are no evidence | Refused beside an upload: 0.77 to 0.01% |
| Without a bucket, a search needs more recent losses than the last one had | Instructions at 0.2% loss: 24.5 to under 4 million of 1,000 million. At 3% loss they are still 43 million |
| A measurement to within 10% clears the path's loss history | 82 runs of the hardest scenarios: 6% failed to none, p99 89 to 56 ms. After any measurement, keyframes beside a clean path wasted 0.45 instead of 0.39% |
| A slow bucket's rate doubles in 5 s instead of 20 | Refusals end within 8 s of a short policer. For all rates, it cost 2 points of goodput with frames of 40 packets |

Failures and wrong guesses:

- **A low threshold for a fit near the known rate.** Shaped traffic is even, so any two random losses fit it. Each lowered the rate by 2%.
- **A grid of rates.** The evidence has peaks narrower than 1%, and the grid then chose a low rate that explained only the latest run.
- **Requiring the latest loss to fit.** After a random loss only a low rate did, and it looked precise because no other rate was left.
- **Counting every loss of a run.** One long burst loss then fitted 0.1 Mbit/s with a depth of 4 MB.
- **Merging packets within 4 ms** to shorten the history. The error of the level exceeded the tolerance of 0.3 packets.
- **A lower start, a reserve of tokens, or slower growth** changed goodput by under 0.5 points. With frames of 30 to 60 packets it is
  97 to 98% of what random loss leaves.

The rule for other loss (`LossTrend`) stays separate. It serves buffers and buckets that others share, where the subflow's own packets
determine no level.

## Shapers

"Video" is 27 scenarios with keyframes on two shapers, and "radio" is 40 on the public rate traces, without one.

| Use of a measured shaper | Video: missed, wasted | Radio: missed |
| --- | --- | --- |
| It bounds only the published rate | 5.3, 2.05 | 7.02 |
| The sender also counts its tokens, after two agreeing measurements | 1.8, 0.27 | 8.81 |
| **The same, after three, with fast growth at first** | 2.8, 0.70 | 7.12 |

Counting tokens alone did not bound the published rate on real daemons: it reached 2.2 Mbit/s until the second path had its third
measurement. So two measurements bound the published rate, and three start the count. One of two video runs on recorded LTE uplinks then
had 1.35 Mbit/s instead of 1.65, probably after dips that agreed by chance. A link on which 40% of the measurements disagree now has no shaper.

## What was not achieved

- The code is no smaller. The policer's two classes became one of about the same size, and the shaper's meter is new.
- A bucket that the traffic has never emptied is invisible, and the published rate can be above it.
- The replay uses send times. Policers behind a link with much jitter were not tested, because the emulator polices before the link.
- 3 of 1,100 new capacity scenarios of the search fail, with 88% goodput. In the two that were traced, one of nine policed paths
  was never measured, and the scheduler avoided it as lossy. Padding on such a path was not tried.
- On a busy machine, stray measurements can discard a shaper for a moment. The published rate then reaches 3 Mbit/s behind 1.5.
- A bucket that two paths share fits neither, and gets only the slower rule for other loss.
