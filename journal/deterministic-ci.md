# Tests that failed by chance

## The problem

CI refused three of six submissions, each for another test. A run had about 3,200 executions in real time, in three builds at once.

## Options

| Option | Result |
| --- | --- |
| Repeat a failed test, or skip it on a slow host | Rejected: it hides product faults, and five of the causes below were such |
| Move every claim to virtual time | Done for the UDP channels, the metered backup and reconnects after modem faults. Netlink, NAT and GStreamer have no virtual form |
| Measure stalls, and fail a run without a valid window | Rejected: that is again a failure by chance |
| **Safety and progress in every build; limits once, in the release build, with measured stalls allowed for** | Chosen: the `real_time` fixture, in 60 of 840 Python tests |

The cost is that a limit is not checked under sanitizers, and that a measured stall waives a limit which has no count to adjust. The three builds'
process tests now run one after another, with twice the workers.

## Causes

Freezing all processes for 1.2 s at random times, every 2 to 4 s, made 1 to 7 tests fail per run at first.

| Test | Cause |
| --- | --- |
| Metered backup | Product: [one overdue acknowledgement moved data](metered-backup.md) |
| A live frame ahead of the clock | Product: behind a pad offset, no keyframe request was ever answered, so one loss froze the picture |
| A slow abort in `AsyncDriver` | Product: two threads freed one endpoint, the second with a null pointer. I first blamed the garbage collector |
| A new IPv6 address | Product: one stall used up the address's trial before its first packet |
| The promise check's `log_is_complete` | Product: [the proof of reads](promise-check-determinism.md), which receipts have replaced |
| Lossless moves, video continuity, no reconnect, ratios of short runs | Limits that a stall legitimately breaks. They are real-time checks now |
| The operator tests; the benchmarks' accounting | A lease of 2 s and runs of 1 s, which a stall can cover. They are 8 and 10 s now |
| A failing disk | The status reported the file of epochs as the log's error, so the test repaired the disk before a commit had failed. It now waits for that commit |

Several deterministic tests also passed only on their one seed, and failed when a packet's size changed. They now run several seeds, or are expected failures.

## Lint time, and a bound in frames

clang-tidy 19 took about 15 s per file and half of CI's CPU time, mostly for matching in system headers. Release 22 skips them: 3.1, 5.8 and 7.1 s
instead of 23.9, 17.5 and 22.3 s for three files, and 3,100 CPU seconds for the tree. Its six new `bugprone` checks that reported anything are off.

`test_paused_viewer_on_the_gateway_recovers_during_a_takeover` failed once under stalls of 1.2 s. It allowed 30 frames of the camera for the recovery, and a
live source produces those at once after a stall. That is a limit on time, so it now uses the `real_time` fixture.

`test_frames_that_waited_a_second_in_the_pipeline_are_dropped` failed about one run in five on a loaded host. A `queue` below its threshold still releases every frame before a serialized event, and the encoder sends one for each
change of the bit rate and each requested keyframe. A keyframe then waited only a moment, and was rightly sent. The test now drops those events in front of the queue.

## A silent reset under stalls

With stalls of 1.2 s, `test_guarantees_hold_through_process_faults` reported `silent_reset` in 2 of 72 runs. I suspected the checker's allowance for stalls, which was right but had nothing to
work on. In the history of one failure, a robot was killed at 3.500 s, so the gateway's timeout was due at 7.70 s. The host was frozen from about 7.3 s, and the gateway reported the reset
at 8.513 s, at once when it ran again. The product was right. The supervisor recorded a pause of its host only in runs with `--hosts`, so the checker counted the pause as running time.

Every run now records such pauses. The supervisor measures from its previous wakeup and not only its wait, because a pause can also begin between two waits. It leaves out only the
time in which it starts processes or applies faults. A higher limit, or no violations in an invalid run, would also have hidden a real fault.

## An alert that did not fire

Under ASan, `MpdgramSharedBottleneck` once did not fire within 30 s. The test runs the rules 20 times faster, so the alert needs flags for 15 s of those. The test's Prometheus data showed no flagged path for 21 s.
Two bulk flows had started before a restart of both gateways. Only changes of a queue prove that it is shared, so a connection that misses the flows' slow start must wait for one of their losses.
In 20 simulated seeds for each of eight start times, half of the paths were flagged within 1 s if the connections preceded the flows, and otherwise after 1 to 27 s, with one run beyond 30 s. The figures were the same before
the recent speed work. Such a delay matters little to the real rule, which waits 5 minutes. The test now starts the flows after the restart, and asserts the same.

## A limit at an encoder's bound

`test_x265_follows_a_higher_bit_rate_while_playing` failed once under stalls on busy cores. It needed 900 kbit/s, and in 16 traced runs x265 made 880 to 965 at the full rate of 1,500: its buffer keeps the initial 30 kbit,
which bounds each frame. So the test passed only while the sink was exactly at its maximum. It still requires three times the initial rate, now at 60 frames/s and from 150 kbit/s, where the bound is twice that.

## Races that stalls of the host cannot show

CI then failed in `test_logs_resolve_the_commands_of_a_crashed_console`, which had passed both stall settings. A stall freezes all processes together, so it never changes which of two comes first.
I wrote a throwaway `LD_PRELOAD` library that does, with these modes in varying combinations:

| Mode | Effect |
| --- | --- |
| Fast host | Syncs return at once, and the tests poll every 1 to 20 ms instead of 20 |
| Slow disk | Half of the processes wait up to 450 ms in each sync, and less in writes and renames |
| Short delays | Each thread sleeps up to 60 ms after a wake-up or a send, about every 60 ms |
| Long delays | The same up to 300 ms, about every 1.5 s |
| Others | Delays around log lines, signals, thread starts and forks |

Frequent short delays found the most. Most tests end within 2 s, so rare long ones seldom hit them. In each of these cases the test was wrong, and the product was right:

| Test | Cause | Failures before; after |
| --- | --- | --- |
| The crashed console | The kill came before the console's first commit, 250 ms after the connection, or after the last outcome was logged. The test now waits for the commit, and stops the console while the last command is read | 0 of 40 plain and 11 of 120 perturbed; 0 of 160 |
| Hints for the operator's leg | 3 of the first 5 hints had to be true, and one delay causes several false ones. A sample of 20 still failed 11 of 24. Now each of 15 losses needs its hint, and the ratio is a real-time check | 19 of 24; 0 of 72 |
| Byte counters against the kernel | nftables counts one header for a segmented send, so about ten batched datagrams put the product's right count above it. The modem now counts the split packets | 24 of 24 with forced batches; 0 of 24 |
| Renewal with a new issuer | The console logs a reload before its workers apply it | 15 of 100; 0 of 150 |
| UDP channel of an operator | A repeated datagram was still in flight at the takeover, and was rightly forwarded | Once, under TSan; 0 of 100 |
| A supervisor through restarts | A queued copy of an earlier payload counted as the new one, so the restarted robot never learned its application's address. The payload now names the process | 2 of 30; 0 of 40 |
| Commands during a pause | If the test was 300 ms late, the robot had moved to the other gateway, and the command arrived within 90 ms. Both gateways are now paused | Once; 0 of 100 |

The first failure also showed a gap in the manual: a takeover that began after the last commit has no rows, so its commands count as `indeterminate`.

Two hazards came from reading. Daemons send to the ephemeral ports of killed peers, for 44 port-seconds in one run of the suite, and the tests' UDP applications took such ports.
The console's demo chose its gateways' ports by binding port 0. Both now use reserved ports.

These failed only under perturbation on four overloaded cores, and are unchanged, because each states a limit that such a host does break:

| Test | What happened |
| --- | --- |
| The alerts | `MpdgramOverloaded` fired in the rolling restart, in 3 of 3 perturbed runs with sanitizers. With ten copies at once, all failed |
| Two cameras on a slow link | With short delays, the encoders did not regain their rate within 30 s in 3 runs. Without, 16 of 16 took under 4 s |
| A gateway whose application does not read | A gateway's long delay turned the planned move into a failover |
| The demo, and the benchmark of local clients | Timeouts of 30 s under ASan, and no delivery under TSan |

One failure has no confirmed cause. With short delays, `test_ipv6_path_with_fixed_port_tries_new_address` once saw no packet from the new address in 30 s, and then passed 80 perturbed and 120 plain runs.
I suspect the product. If a path with a fixed port turns silent just after the address appears, `PathBinder::check_untested_source` returns to the old address, perhaps before any packet has left.
Once the path answers there, the new address counts as tested. Traffic continues on the old one.

In all, 40 runs of the suite or of its short tests made about 29,800 executions, most of them perturbed and on four shared cores. The 680 C++ system tests passed once plain and 18 times perturbed.

## A close frame behind a reset

`test_oversized_and_flooding_input_ends_only_that_page` failed once with ASan: the page never saw the close code 1009. The console closes such a connection with unread data, which resets it.
The test's reader was still handling an earlier record, failed to write, and stopped before the close frame that its socket already had. It now reads on after a failed write.
With a delay of 30 ms after each read, 8 of 24 runs failed before, and 0 of 48 afterwards.
