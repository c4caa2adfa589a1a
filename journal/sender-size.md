# The size of the sender

## The problem

The rebuilt sender was to have fewer than 0.2.0's 5,677 lines and 159 constants, and had 6,643 and 184 at 0c16164.
The lines are those of all files in `src/core/{path,send,feedback}`, and the constants are the matches of
`constexpr .* k[A-Z]` there. **The limit is missed.** The simplifications below removed 156 lines. Meanwhile shapers, the local
queue, the inheritance of a path in a planned move and an overloaded gateway's feedback added more, so that the sender has about 6,980 lines and 186 constants.

## What was simplified

| Change | Commit | Effect on 87 short simulations |
| --- | --- | --- |
| One record per outgoing packet instead of four, with one size. One `Scheduler` instead of four classes | e75be95 | Identical reports |
| A class per channel of the send queue. No start deadline, which only CCID 2 used | 0e3ca3f | Identical, except with CCID 2. Its misses in `single-robot/silent-death` doubled, which flattered our comparison with it, so the limit was restored |
| No maximum filter and no controller factory. Padding counts with its size for utilization and black holes | 8280bed | 6 of 213 longer runs differed, and no target |
| One throughput meter instead of two | 109020f | The same targets of `capacity/*` and two onset scenarios are met |

We expected more from refactoring. The duplicates that were left are a few lines each, and the rest is mechanisms.

## What each mechanism costs and gains

One mechanism at a time was disabled in e75be95, with `--disable` or a temporary switch. Each run has the acceptance scenarios with at most
24 robots on seed 11, and 20 random scenarios of each of eight kinds. The base misses 36 targets, since many need a whole fleet.
Such runs are noisy: moving one limit by 10 µs changed one figure from 0.22 to 0.39. So the table has only large or repeated effects,
and rows marked * are from 20 seeds with 50 robots. Figures are percent missed, and lines are approximate.

| Mechanism | Lines | Case | With | Without |
| --- | --- | --- | --- | --- |
| Delay limit: onset detector, ramps, rate control | 670 | Control after a drop of the capacity | 0.3 | 78 |
| Confirmation probes, with the hold | 540 | Targets missed | 36 | 57; without only the hold, 56 |
| Policer model, before its replacement | 240 | Transmitted datagrams behind policers | 0.7 | 16 |
| Queue correlation, which is also a statistic | 200 | Control at a shared tower | 0.2 | 1.1 |
| Loss trend (on 76b7454, one scenario) | 125 | Transmitted datagrams on a shallow backhaul | 3.7 | 49 |
| Frame prediction | 110 | Sparse commands, first 500 ms after a path's death | 0 | 4 to 16 |
| Loss risk | 70 | All datagrams at the edge of the promise | 0.5 | 2.3 |
| Outage risk | 50 | Three LTE recordings | 0.32 | 0.60 |
| Padding trains | 70 | A link that starts slow | 10 | 100 |
| Markers* | 45 | Frames, first 500 ms after one kind of path death | 3.2 | 4.2, and 4 more targets are missed |
| Deferral | 45 | Control after a drop of the capacity | 0.3 | 2.3 |
| Moving a batch whose hold timed out | 20 | Sparse commands, first 500 ms | 0 | 16 to 20 |
| Urgent feedback, and its delay filter | 15 | Control with a flapping carrier | 1.1 | 2.9 |
| Extending a timeout behind the peer's queue | 10 | Transmitted datagrams at a shallow buffer | 2.2 | 8.1 |
| The slow ramp | 8 | Control in shared cells | 0.44 | 0.62 |

The queue, fragmentation, outcomes, loss hints, the clock bound, feedback and CCID 2 take about 1,700 lines, and are documented features.
The excess is over 1,200 lines, and all rows after the first two have 1,000. So the limit cannot be reached while the sender keeps both the delay limit and the confirmations.

## Candidates that stay

- **The earliest-completion test** of placement (16 lines) gained nothing here. With a thin or distant extra path, 12.6% were missed without it instead of 3.4%.
- **The connection's own send-rate meter** (30 lines). The sum of the paths' meters improved control in shared cells from 1.0 to 0.8, and raised
  the misses in the second 500 ms after a drop of the capacity from 35 to 46.
- **The receiver's link meter** (15 lines) against a fixed spacing: inconclusive on two seeds.
- **The three minimum-delay filters** are one class with three windows. Without the shortest, no more targets were missed, but it is only three lines.
- **The loss ratio since the losses began** (12 lines) changed nothing here. It decides how soon a lossy primary path yields to a secondary one, which these scenarios hardly test.

## A second attempt

Fair channels, the hold for any packet and the validation of sizes added about 200 lines to `src/core/send`, and the goal of 150 fewer was missed.
The only large candidate, the compensation for `--reorder none`, [doubles that option's misses](bugs/C4-reorder-none-two-full-paths.md) when it is removed.

## A third attempt

The goal was under 8,430 lines in `src/core/{send,path}`, from 9,303. **It is missed: they have 9,271.** Refactoring removed about 90 lines, and fixes and speed work added about 60.

**Refactoring.** We read every file for duplicates, and merged those that we found, with identical reports in 465 simulations. An estimate names its path, the blocking limit
reuses `ShortestLifetime`, the queue counts bytes once, and one loop probes unused paths. We had guessed 400 lines. Two larger candidates were not built:
a send queue without indexes (70 lines) is linear in the channels, which once stalled a worker for seconds, and a controller without its interface (35) would tie CCID 2 to the default one.

**Every rule by itself.** 73 rules, with roughly 1,200 lines, each got a temporary switch, and the sender's unit and regression tests ran without each.

| Without the rule | Rules | Lines, roughly |
| --- | --- | --- |
| A test fails, mostly the one of the bug that the rule fixed | 55 | 1,000 |
| All of those tests pass, also with all of these rules off together | 18 | 170 |

Eleven of the 18 then ran on 200 new random scenarios. The figures are the change of the missed share, in points, with its standard error.

| Rule | Cases that differ | Change |
| --- | --- | --- |
| One loss confirms a known bucket | 21 | +0.10 ± 0.03 |
| Padding into an empty bucket is no loss of the path | 9 | +0.03 ± 0.02 |
| A faster link ends a limit; the share's short memory; the cap of a policed path's loss ratio; a recent spike makes an onset tentative | 5 to 28 | +0.01 to +0.02, within 1.5 errors |
| A sparse datagram's chance on a short backlog; the markers' back-off; the backlog of a stalled link; an overflow makes a limit tentative; the spacing on a very slow link | 2 to 19 | Within 0.01 |

The last row has about 45 lines. They stay: each is for a rare condition that these scenarios hardly have, and two such rules were [deleted and restored](controller-split.md#smaller-rules) before.
The other seven are for overloaded gateways, driven overload, standbys and loss hints, which these scenarios lack.

**The bound.** Deleting all 18 would leave about 9,100 lines. The other 670 would have to be fixes whose tests then fail.
Merging the 36 pairs of headers and sources would save several hundred lines, and simplify nothing.

## A fourth attempt

We read both directories again, this time for a smaller design with the same behaviour. **The goal is missed: they have 9,343 lines.** Refactoring deleted 14, with identical reports in 465 simulations,
and moved none. [Padding for policers](policer-test-by-padding.md) added about 60, and other changes about 25. [Pacing at a proven rate](move-losses.md) then raised them to 9,501.

| What we looked for | What we found |
| --- | --- |
| Repeated code | No run of four identical lines. Six forwarders of `Sender`, one query of the standbys and one expression were merged |
| Several estimators of one quantity | Four count losses, but decide different things with different laws: a path's risk, a rate reduction, a bucket's fit, and a hint per datagram. Merging the two rate meters [lost before](#candidates-that-stay) |
| Parallel code for batches, messages and datagrams | None: all are a `QueuedBatch` |
| Reference policies | CCID 2 and two schedulers (about 190 lines) are documented options, so they stay |
| Finished switches | The nine newest take under 20 lines, and stay for the next measurement |
| Code with another job | The arrival log and meter, the two clocks and the path status (about 500 lines). They were among the 8,430 too, so moving them would only change the count |

The 913 lines of growth are mostly fixes with tests: the metered backup (181), fair channels (135), steps of the peer's clock (61), and admission, standbys and pacing in `Sender` and the placement (about 290).

**Random scenarios cannot select a mechanism to delete.** Each of 18 switches ran on 200 new ones. Only `policer-model`, `outage-risk`, `deferral` and `recovery-prober` gained more than two standard errors,
and `bucket-prober` cost 0.04 points, since those policers never end. But the means over whole runs do not even show the hold, which keeps the promise after a path's death.
On 20 new seeds of `loss-per-death-framed` with 120 robots, in percent missed of the first 500 ms, with standard errors of 0.05 to 0.2:

| Disabled | First event | Third | Fourth |
| --- | --- | --- | --- |
| Nothing | 0.5 | 2.2 | 2.9 |
| `hold` | 1.5 | 3.1 | 4.8 |
| `split` | 0.9 | 3.8 | 0.4 |
| `markers` | 0.5 | 2.0 | 4.0, for a limit of 3.5 |
| `frame-prediction` | 0.5 | 1.4 | 2.7 |

Frame prediction gains nothing here, and even loses in the third event. It stays for sparse commands, and because the overtaking guard needs it. Using it only for sparse traffic is untried, and would save no lines.

## Targets at their limits

| Target | Limit | 0.4.0 | Now | New seeds |
| --- | --- | --- | --- | --- |
| Policed keyframes, on time | 0.996 | 0.99619 | **0.99595** | 20 seeds: 0.99632 and 0.99637, each ± 0.00006 |
| Four cameras, p99 | 70 ms | | 68.95 | 8 seeds: 65.8 ± 0.6 |
| Highway recording, on time | 0.995 | **0.99433** | **0.99411** | |
| Driven control, p99 | 40 ms | **40.93** | **40.16** | |
| Overhead of sparse commands | 4.7 | **4.77** | **5.29** | |

The first miss is chance: by the spread of the seeds, about one in ten has it in either version. Beyond random loss, a robot loses about ten datagrams there, which is the one keyframe that shows the policer.
A slower growth of the policed rate gained 0.00003. The last row is a real increase, of which the probes of unused paths explain only 0.08.

Later findings:

- **Policed keyframes** were [no chance](policer-test-by-padding.md), and now have 0.9974 on 20 new seeds.
- **The overhead of sparse commands is not the sender's.** When 80% of the robots lose a path, the gateways take that for [their own loss](lossy-gateways.md) and offer each driven robot a move, twice.
  Without those offers it is 4.85 instead of 5.29, and repeated zone surveys are another 0.15. Without the deaths, and with 400 robots, it is 4.43, against 4.53 in 0.4.0.
- **The weak LTE recording** fell from 0.9456 to 0.9442, for a limit of 0.945, with the pacing at a proven rate. 40 new seeds have 0.9489 ± 0.0009 before and after it, and 0.9500 in 0.4.0.
- **Driven control** has 38.0 ± 0.6 ms on 20 new seeds, and 0.4.0 has 38.7. The target's own seed moves between 39.4 and 41.5.
- **Four cameras** have 66.1 ± 0.4 ms on 20 new seeds. Unrelated changes move the target's own seed between 68.2 and 70.6. Leaving a path at 3 ms of extra queue instead of 15 gave 71 against 67 (4 seeds), and at 25 ms, 66.3.
