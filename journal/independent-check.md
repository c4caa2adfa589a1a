# The independent check

## Problem

The lab's checker was written with the product, and mostly runs against the sans-I/O core. It cannot
see a fault in the daemons, the state directory or the bindings, or a misreading that it shares with
the code. Somebody who wrote none of them listed the promises, wrote a second recorder and checker
(`tools/promise_check`, see [testing](../docs/internals/testing.md#the-promise-check)), and read the
safety-critical code.

## Promises and their checks

Safety checks must hold at any CPU load. Timing checks are reported separately.

| Promise | Safety checks | Timing checks |
| --- | --- | --- |
| Nothing twice, corrupted, unauthenticated or at the wrong robot | `no_duplicate`, `integrity`, `sender_and_recipient`, `authorization` | |
| Payloads are encrypted, and never resent | `encryption`, `no_retransmission` | |
| (epoch, sequence) increases, across restarts and gateways | `order` | |
| Never late; the stated age is an upper bound | `deadline`, `age_bound` | `late_handover_ratio` |
| Each number is delivered or in exactly one gap, tail losses too | `gaps_are_exclusive`, `gaps_are_complete`, `tail_gaps` | |
| 99% on time with one healthy path, also just after a path dies | | `miss_ratio_with_a_healthy_path`, `miss_ratio_after_path_death` |
| One outcome, and it is true | `one_outcome`, `acknowledged_was_received`, `acknowledged_was_logged`, `refused_was_not_sent` | `outcome_delay_s` |
| Logs and `reconcile` agree with the applications | `log_is_accurate`, `log_is_complete`, `reconcile` | |
| Full windows give `would_block`, then `Writable` | | `missing_writable_ratio` |
| Every connection ends with a reset, in bounded time | `one_reset` | `reset_delay_s` |
| Only the lease holder commands a robot | `lease_is_exclusive` | |
| Faults cost only time | `no_crash` | `unrecovered_flow_ratio` |

## Method

- **Lateness on a loaded machine.** A receiver can be preempted after its deadline check, so the time
  of receipt proves nothing. The check uses a lower bound on the age: from just after the capture, to
  the start of the receive call or to the kernel's timestamp of the daemon's previous message.
- **Clocks.** Each process has a time namespace with a random monotonic offset of up to 11 days.
- **Kills and full disks.** Records go to a mapped file, which survives `SIGKILL`. A full disk is
  `RLIMIT_FSIZE`, which fails appends at once, sometimes in the middle of a frame.
- **Logs** are parsed by a second reader, written from `docs/reference/logs.md` alone.
- **Each check can fail.** Every run mutates its own history once per check, and is invalid unless the
  check detects that. Two builds with four injected bugs each tested the recorder as well:

| Injected bug | Violations (seed 4) |
| --- | --- |
| `receive` allows 20 ms beyond the deadline | `deadline` 30 |
| A failed commit is acknowledged | `acknowledged_was_logged` 1,261, `reconcile` 1,248 |
| Gaps of length 3 are not reported | `gaps_are_complete` 38, `tail_gaps` 48 |
| A lease can be taken from its holder | `lease_is_exclusive` 47 |
| A channel ignores the ingress timestamp | `deadline` 102, `age_bound` 906 |
| Sender progress is ignored | `tail_gaps` 470 |
| A reset abandons no outcomes | `one_outcome` 718, `refused_was_not_sent` 414 |
| A failover emits no reset | `one_reset` 8 |

## Findings

Each was reproduced on processes, and the reproduction was repeated after the fix.

| # | Found by | Broken promise | After the fix |
| --- | --- | --- | --- |
| 1 | Reading | A gateway that restarted with an empty or formerly full disk gave reply ports to other robots, so **commands reached the wrong robot**: 5 and 10 of 500 ports | 0; addresses follow from names |
| 2 | Reading | A robot without its disk and with a slow clock got a lower epoch from a restarted gateway. Its operator then ignored it indefinitely, but kept its lease | The epoch increases, and the takeover continues |
| 3 | Reading | A stalled disk blocked the gateway's main thread. A revoked robot kept delivering, and `status` timed out | Revoked at once |
| 4 | Seeds 13, 32 | An operator aborted when its last error message met a full disk | Exit status 1 |
| 5 | Reading | In a takeover, 28 of 236 commands were lost without a gap, and a gateway crash gave the operator's application no reset | Both are reported |

All but 2 were outside the core. The random runs found only one: 9 robots rarely share a port, and
the runs have no wrong wall clock, no stalled disk and no gap check across a takeover.

Wrong guesses: that a pause of over 6 hours wraps a buffered deadline (the connection times out
before it reads a packet); that the default controller refuses part of a batch (none in three
records); that a daemon cannot start on a full disk (it does, and says so).

## Results

The machine had 32 cores and a load average of 30 to 150.

| | Before all fixes | After them |
| --- | --- | --- |
| Seeds, 60 s of faults | 2, 3, 12, 13 | 13, 44 |
| Seeds, 240 s of faults | 21 to 23, 31 to 34 | 32, 41 to 43 |
| Datagrams offered; delivered | 4,959,238; 2,964,375 | 2,762,525; 1,622,224 |
| Process, disk, reader and partition faults | 3,682 | 2,065 |
| Safety violations | 3, all finding 4 | 0 |
| Misses with a healthy path, worst run | 0.10% | 0.10% |
| Misses in the 500 ms after a silent path death: mean; worst run | 0.51%; **1.15%** (seed 12) | 0.61%; **1.19%** (seed 43) |
| Hand-overs after the deadline, worst run | 6 per million | 8 per million |
| Longest time from a peer's exit to the reset, with relays that delay by up to 0.4 s | 4.6 s | 4.6 s |

Two of the 17 runs exceeded 1% after a path death, and exited with status 3. The guarantee is a fleet
mean, and one run has only 1,500 such datagrams, sent in batches. In seed 12 every miss was offered
within 15 ms of a death. The limit was left as it is.

The checker itself was wrong three times. Someone who did not write the corrections reviewed and accepted them:

| Seed | False alarm | Correction |
| --- | --- | --- |
| 1 | A library gateway received a lease message | A takeover uses the daemon gateways only |
| 13 | `SIGTERM` ended a daemon 5 ms after its launch | Wait for its status socket first |
| 22 | A lease changed its holder across a restart of the robot, as documented | A restart ends the lease. The injected bug still gives 47 violations |

After the last code change (c66f12d), seeds 501 and 502 passed all 29 checks.

## Not covered

Power loss (a killed process keeps its page cache), clock drift and steps, key rotation, forged
handshakes, the 1 s failover time, and fleets of more than 10 robots.

## Soak

250 `mpdgram robot` processes with three paths each, 3 gateways and `mpdgram emulator`, on a build from
before the fixes. Four robots offered up to 100 datagrams/s and the rest up to 2, most with the `economy`
profile. Every 3 s, one path of 25 robots was blackholed, made lossy or rebound. About every 2 s, one of 50
robots or 2 gateways was killed, terminated or paused. The table has medians for the other processes.

| Minutes | Gateway RSS (KiB) | Gateway descriptors | Robot RSS (KiB) | Robot descriptors |
| --- | --- | --- | --- | --- |
| 0 to 5 | 21,738 | 176 | 16,424 | 20 |
| 10 to 15 | 25,142 | 275 | 16,448 | 20 |
| 15 to 20 | 27,624 | 262 | 16,448 | 20 |
| 20 to 25 | 27,816 | 250 | 16,452 | 20 |
| 25 to 30 | 28,136 | 265 | 16,456 | 20 |
| 40 to 45 | 28,252 | 264 | 16,456 | 20 |
| 45 to 50 | 31,534 | 233 | 16,460 | 20 |
| 55 to 60 | 31,556 | 202 | 16,464 | 20 |

The gateway that never fails collects the others' robots: it began with about 100, and listed 231
after 16 minutes. Its one later step, of 3.3 MiB, came while other runs starved the machine of CPU. It is probably
buffers and pools reaching a new peak, since they never shrink; that was not confirmed. No process exited
unexpectedly in 1,695 process faults.

## The check of 0.2.0

The sections above describe 0.1.0. Somebody who wrote none of 0.2.0 added three kinds of local client, a rolling
restart, a crash of each gateway, large messages, and paused and killed applications.

| Promise | Check | Injected bug | Result with the bug |
| --- | --- | --- | --- |
| `delivered` only if the application got it, behind a daemon or a relay too | `acknowledged_was_received`, `log_is_accurate`, now without their exceptions for daemons | A daemon confirms what its client did not take | 310 and 313 violations |
| A message arrives whole or not at all | `large_messages_are_whole` | Fragment offsets wrap at 64 KiB | 8 violations |
| A client gets a reset when its daemon dies | `client_resets`. The delivery and outcome checks cover clients too | No reset on detaching | 11 violations |
| A stalled application gets nothing after 100 ms | `stall_detection_delay_s` | 300 ms | 0.295 s |
| A planned move loses nothing | `miss_ratio_in_rolling_restart` | Some held batches are dropped | 0.058% |
| A planned move keeps the order over both gateways | `reorder_ratio_in_rolling_restart` | No wait for the old gateway | 0.055% |
| Failover within 300 ms | `failover_delay_s` | A stall of 600 ms is tolerated | 0.665 s |
| Balance within 30 s | `final_robots_per_gateway` | No invitation is accepted | 5, limit 3.38 |

The last five are timing checks. The new sender and log format 2 are covered by the existing checks.

### Results of 0.2.0

Seeds 1, 604, 605, 607 and 608, with 30 to 150 s of faults: 2,244,159 datagrams offered, 1,487,947 delivered,
1,095 faults, and **no safety violation**. The second column has earlier runs, on an overloaded machine.

| Timing, on 32 cores | These five runs, load average 20 to 95 | Four runs, load average over 100 |
| --- | --- | --- |
| Misses with a healthy path | 0.005 to 0.19% | **1.8 to 7.6%** |
| Misses after a path death | 0.06 to **1.03%** | **3.8 to 9.1%** |
| Misses in the rolling restart | 0, and once **3 of 22,613** | **2.3 to 14%** |
| Reordered in the rolling restart | 0 | **0.007 to 0.054%** |
| Slowest failover | 156 to 205 ms | **608 to 883 ms** |
| Runs that ended with 4 robots on a gateway | **1** | **3** |

| # | Finding | State |
| --- | --- | --- |
| 6 | A socket with a raised `SO_RCVBUF` was filled until its first read. An application that first read after 4 s got **771 of 1,000 commands late**, all confirmed, with the status `ok` | Fixed: 20, those of the first 100 ms |
| 7 | In two runs, a gateway with two workers forwarded up to 4 datagrams 1.0 and 1.4 s into a stall, because each worker detected it by itself. On an overloaded machine, detection also took 128 and 146 ms | Fixed: the workers share each socket's backlog. The delay under overload is open |
| 8 | In 6 of 15 runs, a gateway still had 4 of the 13 connections 31 s after the last fault | Open. The guess that a gateway with few robots sends too few invitations was not confirmed: 460 simulated fleets of that size all balanced |
| 9 | Around a move, `get_peer` of a robot's client names the current gateway, not a datagram's sender | As its interface says. The check accepts any gateway there |

| Seed | False alarm | Correction |
| --- | --- | --- |
| 605 | An age bound seemed 0.4 ms too low | The segments of one send call share a timestamp, so the lower bound is the previous call's |
| 604 to 606 | Repeated resets after a stall | They were the copies for each channel, with gap notices between them |
| 602, 603 | 3 robots on a gateway, against a limit of 2.86 | The mean includes the two operators, as in the gateways |

In one run of seed 602, a paused library process ended by `SIGHUP`, in the second in which the shell that had started
the run exited. mpdgram sends no such signal, and its source was not established. Each process now has its own session.

After the last change of the sender (a5ced82), seeds 1 and 609 had no safety violation. Both missed the balance
(finding 8), and seed 1 the stall limit (finding 7).

Not covered: gateway lists, supervisors, loss hints, applications on another host, several clients of one daemon, and
the downlink's loss in a planned move.
