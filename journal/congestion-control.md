# Congestion control

## The problem

A surviving path must take the full rate at once, and 800 robots doing that overload a backhaul before any of
them has feedback. The controller of an earlier, simplified model also had three open weaknesses: delay steps, bulk flows, and a clock
common to all gateways.

## Immediate failover against collapse: four designs

Simulator, seed 301, 120 robots, commit 0309a7b with one patch from `ablations/` (in 4c8784b). Percent on time.

| Design | Demand fits: first 500 ms | 65% fits: first 500 ms | Control | Queue p99, ms | Burst after silence |
| --- | --- | --- | --- | --- | --- |
| Deadline admission only (`no-window`) | | 33.8 | 73.91 | 188 | |
| Open window, each robot reacts alone (`no-surge-warning`) | 99.22 | 46.0 | 98.77 | 96 | |
| Window near its use, and the gateway warns (`small-open-window`) | 98.32 | 65.9 | 99.79 | 24 | 57.6 |
| **Open window, and the gateway warns (chosen)** | 99.22 | 63.8 | 99.76 | 24 | 99.8 |

A small window pays in every failover for protection in the rare one. The applications limit their own rate,
so an open window does harm only until the overload is noticed, and the gain lies in noticing sooner. One
robot needs about 30 ms of queue to tell it from jitter. The gateway's mean over all connections shows it within
40 ms of its start, and the slope of that mean is the overload factor, so one cut is the right size. Control
traffic then loses nothing beyond the path death itself. Driven robots at weight 32 keep 97.8% of their video,
against 96.5% without the warning, while the other robots get 56% of their traffic through.

We expected about 20 ms from the gateway and nearly did not build it. Warning robots when many paths go silent
together would be earlier still, but the gateway cannot know then whether the demand fits.

## The model's weaknesses, each mechanism by itself

| Patch | Scenario | With the mechanism | Without |
| --- | --- | --- | --- |
| `no-drain` | 60 s of `long-outage`: control, queue p99 | 99.19%, 48 ms | 98.24%, 73 ms |
| | `shared-tower`: Jain index | 0.992 | 0.955 |
| | `bulk-flow` | 74.8% | 26.4% |
| `no-competition` | `bulk-flow` | 74.8% | 53.5% |
| `no-step-detector` | `delay-step` | 99.80% | 98.37% |
| | a recorded delay trace as the only path | 99.70% | 98.74% |
| `no-loss-limiter` | `policer`: on time of those sent, sensor | 97.4%, 98.5% | 65.4%, 82.8% |
| | `shallow-backhaul`: the same | 97.7%, 89.1% | 38.9%, 34.4% |
| `no-burst-discount` | keyframes on one 3 Mbit/s path | 99.80% | 98.95% |

**Drains without a clock.** Each sender counts from the last time that it saw the queue at its shortest. All see
the same queue, so they agree, and every drain aligns them again. Over 600 s with four gateways, 100 ppm of
drift and latecomers, the queue's p99 was 47 ms, control 99.71%, and latecomers got 0.98 of the others' share.

With 20 robots the queue is noisy, and drains of 150 ms sometimes missed each other for ten seconds. The robots
then took each other for a bulk flow. Means of ten seeds:

| Drain | `shared-tower` queue p99 (worst), ms | On time of those sent | `bulk-flow` |
| --- | --- | --- | --- |
| 150 ms | 60 (89) | 99.62 | 80.6 |
| 150 ms, the first one after 2 s | 38 (84) | 99.74 | 76.7 |
| 200 ms | 43 (85) | 99.73 | 75.4 |
| **220 ms (chosen)** | 39 (60) | 99.80 | 73.9 |

## False surge warnings

The figures above were measured with a warning for every subflow whose delay had risen by 6 ms. On real
machines, harmless delay spikes of 20 to 30 ms then caused nearly all refusals, so the threshold is now 30 ms.
That raises a mass failover's queue p99 from 23 to 62 ms. [real-machines.md](real-machines.md) has the options.

## What failed

These are single runs during tuning, each against the version just before it.

- **The model's gain of 0.7 with whole frames.** It met nearly every target, but the timeline showed the queue
  swinging between 2 and 75 ms every 0.7 s. A window smaller than a frame sets a probability, not a limit, so
  acknowledgements no longer clock the sender. The gain is now 0.3.
- **A proportional term** to damp that. Control in a long outage fell from 96.9% to 90.3% (gain 0.5) and 68.9%
  (gain 1): the loop's delay was the problem, and more gain made it worse.
- **A target of 30 ms.** Far robots have only 55 ms of slack once the age bound has lost its fast reverse path.
  Control was 80.8% at 27 ms and 93.7% at 20 ms; later 98.3% at 20 ms and 99.1% at 14 ms.
- **That low target as the start of congestion.** `heavy-jitter` fell to 98.5%. A separate onset at 28 ms gave
  99.5% again.
- **A constant additive increase.** With windows of three packets it held the queue near 45 ms. It now scales
  with the square root of the window. Putting the weight inside that root left driven robots 65% of their video.
- **Coupling by a subflow's traffic share** gave robots with two paths 74% against 61%, and its square 60%
  against 75%. The power 1.5 is empirical.
- **Remembering congestion for a fixed second** cost 1.6 points on two LTE traces against 200 ms, while no
  memory cost 1.8 points of control in severe overload. The memory now grows with the episode.
- **A loss limit that grew by 2% a second** kept a clean path capped long after a short fault. The random search
  found it.

## Still weak

- Beside a bulk flow whose queue reaches 200 ms, a sole path delivers under 10%. No window does 22%.
- On rate traces, the window costs up to 2.8 points of video against no window, and gains 1.6 of control.
- A `low-latency` or `economy` fleet does not know its idle path. A failover onto 26% of the demand then fills the
  300 ms queue once, and control ends at 97.6%.
- In `fleet/backhaul-overload`, where a quarter of a mostly `economy` fleet fails over, the queue peaks near 150 ms
  twice: the windows reopen after the first overreaction. Holding the episode for 1.5 s after a surge warning changed
  nothing there, so probably no warning is sent. It also lowered the Jain index of `carrier-failover` to 0.965, and
  was dropped.
