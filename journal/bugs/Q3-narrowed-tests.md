# Q3: tests and checks that had been narrowed

## Found by

A model that read the project's history.

## State

| Test or check | Narrowing | State |
| --- | --- | --- |
| Two shared-bottleneck tests | They passed by their seed | [Judged over many seeds](Q3-tests-pass-by-seed.md) |
| `DefaultLeaseKeepsVideoOnOverloadedBackhaul` | A median instead of every run | Restored, and expected to fail: 5 of 25 seeds are below 98%. The median and the mean are still required |
| The search's rolling restarts | Shorter legs, smaller messages, 3 ms of jitter | Legs leave as little as 10 ms, and three in ten have up to 28 ms of jitter. Messages stay within 40% of a link, beyond which they are lost without a move |
| The promise check's timing rules | CI omits them | `TimingPromiseTest` and the search apply 13 of the 14 in virtual time. A stalled UDP application needs real sockets. One scenario's `failover` still only warns, since that promise is a mean |
| `FaultyGatewayTest` | A quarter of the other robots may move | Restored to two extra moves, besides balancing moves, which must all have one direction |
| Stall detection | 300 ms after a daemon's start | Kept: it is the documented limit |
| Pipeline delay, and the hold of `high` | Replaced with the product's behaviour | A frame [over 500 ms and its lifetime](W9-corrupted-or-stale-picture.md) is dropped again. `high` is never held beside a lower priority, and alone for at most 8 ms |
| `silent_reset` | Bursts of work extended the limit without bound | Only the burst in which the limit ends does |
| `test_video.py` | A lifetime of 1,000 ms | Kept, because hosts stall in CI. `PathDeathDamagesOnlyFramesInFlightAtDefaultLifetime` allows four incomplete frames at 150 ms, in each of 80 simulations |
| Fairness of two paths through one cell | A mean of six seeds, with an easier mix | Restored as a second test, and expected to fail: 1 of 20 seeds has 0.974 for 0.98, and the mean is 0.993 |
| The log of an outage | Downlink traffic was added | Restored |
| Fuzzing in CI | 15 s instead of 30 | Restored |
| The shared bottleneck in `test_alerts.py` | Bursts instead of bulk flows | Restored |

## Coverage of the checkers

| Subject | `lab/checker` | `tools/promise_check` |
| --- | --- | --- |
| Gaps of relayed datagrams | `unreported_gap` | `check_relayed_losses_have_gaps` |
| Their logs | Added to `outcome_contradiction`, for a robot's datagrams | Added as `check_reconciled_commands`, for commands |
| Their resets, and the order of events | `event_order`. Added: a rolling restart has only planned resets | `check_operator_event_order`, `check_client_resets` |
| Batch flags | `wrong_batch_flags` | `check_relayed_batch_flags` |
| `Writable` | `missing_writable` | A timing rule |
| `reconcile` against what applications read | It has no log files | `check_reconcile`, `check_log_is_accurate`, `check_reconciled_commands` |
| The delay of outcomes | Added to the search | A timing rule |

Two rules of `lab/checker` reported behaviour that is documented, and now permit it: the old gateway's refusal just before the new one's `Connected` (seed 52001796), and a tail
that is still in the network at the end of a run (seed 53000051).
