# W4: a planned move congests a throttled primary

## Found by

A model that checked histories of requests against the promises.

## Symptom

With a primary of 128 or 500 kbit/s and a good secondary, a drain lost about 5 accepted control datagrams per move.

## Cause

Small datagrams stay on the primary and nearly fill it. The new connection adds its handshake, a probe every 20 ms and an MTU probe, which alone takes 94 ms at 128 kbit/s. Neither
connection's path model counts the other's packets. The notices of the move waited in the same queue, because control messages take the path with the highest priority.

## Fix

From the request until 3 s after the move, datagrams and control messages avoid a path whose rate was recently below 800 kbit/s, if another path can carry them.

| Simulated losses in 50 moves | Before | After |
|---|---|---|
| 500 kbit/s: downlink video, uplink video, driven | 16, 0, 84 | 0, 0, 0 |
| 256 kbit/s | 52, 36, 123 | 0, 0, 22 |
| 128 kbit/s | 65, 53, 244 | 62, 57, 227 |
| 128 kbit/s beside a standby | 142, 34, 588 | 46, 32, 356 |

## Still open

128 kbit/s. A direction with only small datagrams may never measure its link. And when the avoidance ends, the new connection can put single video packets on the primary, around which
control is lost; why it does so is unknown. These attempts were dropped (losses as in the third row):

- Take the throughput for the rate of an unmeasured link with 40 ms of queue: 70, 57, 199.
- Keep packets with over 40 ms of link time off an overloaded path: 62, 57, 223, and worse beside a standby.
- With that, apply the downlink's rate to the uplink: 79, 57, 223.
- Keep the inherited rate when a delay disproves it, or inherit the mean rate: no change.

Two later attempts, with 12 driven robots for 6 s after a drain, in four seeds:

| Variant | Accepted and lost |
|---|---|
| Unchanged | 52, 63, 56, 47 |
| The standby is probed every 100 ms instead of 20 | 32, 39, 45, 35 |
| With that, the avoidance never ends | 22, 17, 19, 15 |
| No drain | 4, 6, 5, 11 |

So the probes and the return to the primary cause about a third each, and this primary also loses datagrams without a move. Neither was kept: the first leaves `Handover` fewer samples of every standby's delay,
and the second ignores the path's priority.

## Test

`ThrottledPrimaryTest.*`, and the expected failure `OpenThrottledPrimaryIssueTest.DrainLosesNoCommandAt128Kbps`.

## Cost

Beside such a primary, a secondary or standby carries all traffic for some seconds per move or migration offer. If it is throttled too and both are overloaded, results are mixed: a driven
robot with 500 and 128 kbit/s lost 730 instead of 441 datagrams (518 without a drain), and downlink video 73 instead of 226.

## A rare loss after the avoidance

At 500 kbit/s, one of 12 driven robots loses a video datagram or two in the second after its traffic returns to the primary: in 1 of 12 seeds before the controller's split, and in 2 or 3 of 12
with later builds, which is within chance. The inherited link rate is then up to a third too high, which may be the cause. `DrainLosesNoDatagramOfDrivenRobot` had passed that second by its seed.
It now ends before the return, and `ReturnToPrimaryAfterDrainLosesNoVideo` is an expected failure.
