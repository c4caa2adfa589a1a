# A stall of a host moved traffic to a metered backup

## The problem

`test_metered_backup_is_nearly_silent_until_primary_fails` failed in CI, and in 3 of 4 runs on a busy host. The test was
right. One overdue acknowledgement sends data to any other path, and a host that is descheduled for a few milliseconds makes
every acknowledgement overdue. The simulator's new `stall` event (1 to 50 ms, every 200 ms on average) gave the same figure as the
real host: the backup carried 16% of the primary's bytes.

Moving at once is right between paths that cost the same, because it keeps 99% on time after a death. So the change applies only to a
metered path of less than the highest priority.

## The rule

The peer knows whether it was running, and every packet states that with its send time. If the peer has sent anything since the overdue
feedback was due, and that feedback has had time to cross the primary, the primary has failed. The alarm probes, which a silent peer
already causes on all paths, produce such a packet, so the rule costs no probe. Until then a batch waits, but only while the backup can
still deliver it on time. If the backup is silent too, data stays on the primary.

## Options

Primary 20 ms one way, backup 30 ms, 3 ms of jitter, 0.1% loss. "Even" is 200 single datagrams per second. "Driven" is 30 frames of 10
datagrams per second with a lease's weight, and "narrow" gives it a backup of 3.5 Mbit/s, which it fills to 88%. Shares are the backup's bytes
over the primary's (4 robots, 20 s). On time is for the first 500 ms after the primary's death (300 or 500 robots). Seed 7.

| Variant | Even: share, gateway stalls | Driven: share | Even: on time | Driven, narrow: on time |
| --- | --- | --- | --- | --- |
| Before | 16.0% | 14.6% | 99.77% | 99.32% |
| Wait until 25 ms of slack are left; a driven robot waits at most 10 ms | 0.3% | 9.6% | 99.70% | 99.49% |
| The same, with the whole wait for a driven robot | 0.3% | 0.7% | 99.70% | 98.21% |
| And a timed-out hold stays overdue during the wait | 0.3% | 0.7% | 99.73% | 98.27% |
| And 35 ms of slack | 1.1% | 0.7% | 99.74% | 99.23% |
| Instead, an unmeasured backup is assumed to carry just the load | 0.4% | 1.2% | 99.75% | 98.70% |
| **Both (chosen)** | 0.8% | 1.4% | 99.76% | 99.55% |

With the chosen rule, stalls of the robot give 0.3% instead of 3.3%, and mixed frames without any fault 0.4% instead of 2.6%.

## What failed

- **The first version lost 0.1 points after a death.** I blamed the length of the wait, and then the avoidance of a silent backup.
  Neither mattered. `PathGate` marks a path as overdue for 5 ms after a hold times out, which can be before the path's own timeout.
  The wait outlasted the mark, and the frame took the dead primary.
- **Keeping the mark until a packet arrives after the wait began** made stalls of the sender worse than before (5% against 3%). Packets
  have the kernel's arrival time, which precedes the end of the stall. The mark now ends with any newly read packet.
- **Sending no measurement train on the backup during the wait** saved under 0.1% of the bytes. A model that tested the rule found the cost: beside frames with
  a lifetime of 1 s, 98.8 to 99.0% was on time after a death, against 99.7%. Such a frame waits for the link's rate, and blocks the short lifetimes. Not holding those
  frames changed nothing. With the trains it is 99.5%, and the chosen row above changes by at most 0.2 points.
- **Limiting the wait by the batch's own priority** held `high` datagrams behind a frame of their channel: 98.6% after a death, against 99.7%. The channel's
  priority now counts, so that mix puts 7.5% on the backup under stalls (9.0% without the rule).
- **Waiting for the backup's answer before any use,** as a plain rule, needs a round trip that a 150 ms lifetime does not have.

## What remains

A stall that outlasts the slack cannot be told from a death before the backup's own timeout. Stalls of 200 ms every 2 s still put about
4% on the backup (before: 5%), with a lifetime of 150 ms. A backup of 47 ms one way leaves less slack, and carries 3 to 4% under short stalls.
A backup whose modem sleeps (DRX) has little slack too: 7.4% instead of 9.0%. On real processes, with pauses of 1 to 50 ms, the backup's share of the datagrams fell
from 12 to 1.0% (gateway paused) and from 13 to 4.4% (robot paused).
The longest gap after a death is unchanged, except that its 99th percentile rose from 142 to 162 ms where the backup is 20 ms faster than the primary.
