# Three timing checks that missed, and a second reading of the promise check

## Problem

Three timing checks of `tools/promise_check` [missed on a busy host](promise-check-grants.md#results), without a known cause. Nobody had read the
[restored rules](promise-check-strictness.md) but their author, and several changes had only their authors' tests. A model that wrote none of the product, and none of those rules, did this work.

## The three checks

| Check | Cause | Evidence | Decision |
| --- | --- | --- | --- |
| `miss_ratio_after_path_death` | The check's sample | Three deaths give about 1,800 datagrams, so two batches of six and a few others are 1%. In a run with 1.16%, one robot had 17 of the 20 misses. It sent 14 of them within 8 ms of the death, before any feedback could tell. Two runs of 18 deaths had 0.07 and 0.12% | Unchanged. The guarantee is a mean, and more deaths would be another workload |
| `stall_detection_delay_s` | The product's design, which the check did not know | The kernel shows no read until a burst is read, so the daemon then waits for twice its timeout. With 0 or 4 datagrams of 1,200 bytes first, it stopped after 90 to 96 ms; with 12 to 40, after 189 to 198 ms; with 8, after either | **Looser:** a backlog that starts with a burst may last 200 ms. The rule bounds the kernel's memory from above, so it takes 5 such datagrams for a burst. One earlier run's 250 ms stays unexplained |
| `final_robots_per_gateway` | The check | It counted robots. It also measured 6 s after a driven robot's restart, while operators kept switching, and the guarantee needs 30 s without a change | Replaced by `load_imbalance` |

The guess that the host causes the first was not confirmed: six busy loops on the run's three cores changed the mean by 0.05 points. They made the relays hardly later, though.

`load_imbalance` counts a robot's packets and its operators' copies. It has the same factor of 1.3, and measures as long after the faults as before.
A gateway may exceed it only if none of its undriven robots is small enough to help. For equal robots, it fails whenever the old rule did.

| Measured | Greatest load over the mean that a move could reduce |
| --- | --- |
| At the old time, six runs | 1.06 to 1.69, and up to 2.7 in the 20 s before |
| **After a new phase of 31 s with constant drivers**, five runs | 0.75 to 1.26 |

Only a run with the timing checks has that phase, so CI's run is unchanged. The earlier "1.5 times the mean, by packets" had left out the copies.
A gateway multiplies all of a robot's datagrams by its subscribers, lease messages too, so it overrates a sparse robot with many observers.

`command_misses_in_switches` is **looser** too. It counted commands that a gateway had to refuse, because the grant had just been narrowed or had expired.

## The second reading

No rule of bf7cf5fe became weaker, beyond the three that the restoration's entry names. These are weaker than they look:

| Rule | Weakness |
| --- | --- |
| `lease_is_exclusive` | For a holder of a grant, any narrowing, expiry or late renewal counts as a release from then on, and for a page any long stall. So the rule rarely applies to those two |
| `no_duplicate`, `reconciled_relayed_datagrams` | A driver that also observes the robot, or did in the last 6 s, counts as an observer |
| `client_resets`, `operator_event_order` | A page's `connected` event is made up by the recorder, so only its resets are tested |
| The kill of a client | The client first reads its events, so no kill falls between a datagram and its gap. That is right for the recorder, but tests one state less |

The two changed inputs of `tests/promise_check` hide nothing: one robot moved to make room for a new one, and a mutation now also removes the packets of the commands that it removes.

## Promises and their checks

| Promise | On real processes, under faults | Elsewhere |
| --- | --- | --- |
| Nothing twice, corrupted or unauthenticated; nothing resent | `no_duplicate`, `integrity`, `sender_and_recipient`, `authorization`, `encryption`, `no_retransmission` | `forgery_test`, the fuzzers |
| Order, and each channel's | `order`, `channel_order`, `batches_are_contiguous` | `epoch_test` |
| A planned move keeps that order, and loses nothing | **`planned_move_keeps_order`**, the four `*_in_rolling_restart` | `handover_test`, `test_planned_moves` |
| Gaps | `gaps_are_*`, `tail_gaps`, **`client_gaps_are_complete`**, `relayed_losses_have_gaps`, `operator_sequence_is_complete` | |
| Never late | `deadline`, `age_bound`, `exec_reads_nothing_late` | Clock drift, steps and pauses: the simulator |
| 99% on time | `miss_ratio_*` | The simulator's checker, which has the conditions |
| One true outcome, and the logs | `one_outcome`, `acknowledged_*`, **`acknowledged_command_was_logged`**, `refused_was_not_sent`, `log_is_*`, `reconcile*`, the receipt checks | A power loss needs virtual machines |
| `would_block`, then `Writable` | `missing_writable_ratio` | `tests/send`. A script found each of 4,953 within 1.15 s, but for two in a stall of 1.2 s |
| Explicit resets, failover | `one_reset`, `client_resets`, `operator_resets`, `reset_delay_s`, `failover_delay_s` | `failover_test` |
| Balance | `load_imbalance` | `balance_test`, `placement_test` |
| One operator; a final preemption; the exempt channel | `lease_is_exclusive`, `preemption_is_final`, `nothing_precedes_grant`, `exempt_channel_is_open` | `lease_test`. Copied keys: `test_takeover_identity` |
| Observers, switches and grants | The access and grant checks | `relay_observer_test`, `tests/grant` |
| The signed list, key changes | Only that revocations break nothing above | `tests/membership`, `test_membership` |
| Priorities under overload, resource limits | None | `tests/load`, `isolation_test`, the search |
| Pictures are exact or marked | A script, below | `test_gstreamer`, `test_console_page` |

The three in bold are new. They are in `PROVISIONAL_CHECKS`, which CI omits, because a false alarm there costs more than they add, and only about 15 runs have tried them.

## Aimed histories

These were variants of the check, with fewer nodes and one kind of fault, or scripts. They are not in the repository.

| Aim | Method | Result |
| --- | --- | --- |
| Planned moves of driven and observed robots | 124 moves in four runs, with a message of up to 256 KiB per second in each direction; one run with an MTU of 1,280 | Near a move, one datagram was refused and none that was accepted was lost, and nothing was reordered. On legs of 50 ms and 4 Mbit/s, up to 5% of the datagrams were accepted and missed, near a move or not, also at 4b634249. Batches there had up to 36 kB |
| An overloaded observer | Three paths of 150 kbit/s, four robots on three gateways | Probes and their answers took the whole link, at 600 packets per second. Statuses stopped for up to 16 s, and 3 of 39 moves reset it. With `economy` for observers: 85 per second, 1.7 s, none of 24 |
| A queue in front of a gateway | 1.5 Mbit/s for four robots; 0.8 for three | Four leave within 1.9 s. Three stay for 20 s, and the driven one is 1 to 7% on time. The gateway fills again after 20 s, and all leave again |
| The published rate | A client that follows it, on six pairs of paths with steps, policers, a shaper, loss or a metered standby | About 80% of the capacity within 4 to 8 s of a step. 98 to 100% on time in each 4 s, and 93% in the first behind policers |
| Video in a page | Chromium, H.264 and VP8, with each frame's number in its pixels; kills, drains, pauses, switches and 0.7% loss | Of 10,213 frames in three runs, none was late, out of order, or wrong without the mark. In two runs at a load average over 100, 49 seemed older than their `ageMs`. The script took its time before a file write; without that, none of 3,371 did |

The general check also found a wrong answer, in a run with a new seed: after a switch, a gap notice of the previous robot had the new robot's name. It is fixed.

## Results

These runs used the product code of bacdd2db. Four full runs, with observers, switches, preemptions, grants and a page, offered 2,117,516 datagrams under 944 faults. **None violated any of the 58 safety checks.**
Each had three cores, which other work shared.

| Seed | Load average | Builds | Mutations | The 21 timing checks |
| --- | --- | --- | --- | --- |
| 411 | 101 to 132 | One | All detected | All pass |
| 412 | 95 to 101 | One | All detected | Three with a limit of 0 miss, by 1, 2 and 1 datagrams. Around the last three, latencies on paths of 15 ms reached 130 ms or more. The first was lost 26 ms into a move, without a known cause |
| 413 | 95, then 25 | Two releases | Not applied | **Nine miss**, with 22 to 58% of the datagrams. An analysis and compilers ran on the same cores, and the applications paused for up to 80 ms. Misses were 0% from 115 s on, when the load had fallen |
| 414 | 29 to 46 | Two releases | Not applied | All pass. It was run to tell the host from the mixed releases in seed 413 |

CI's two commands passed 32 of 32 times, on seven builds from 4b634249 to the final one: 15 with two releases, 9 with stalls of 200 ms and 6 with stalls of 1,200 ms.
That bounds the chance of a failure only to about 10% per run, at 95% confidence. The one failure of about 50 runs of any form was the gap notice above.
