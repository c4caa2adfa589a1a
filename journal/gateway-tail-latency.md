# Tail latency: no step of a worker grows with its connections or keys

## Problem

In 449e8c0, building every connection's statistics for the event log paused a worker for 10 ms four times per second
at 2,000 connections. Handling a log commit took another 3 ms, and reloading 30,000 keys 85 to 150 ms. High priority
had a p99 of 22 to 32 ms with 3,000 connections.

## Options

| Step | Chosen | Not built |
| --- | --- | --- |
| Collecting log records, commit results, list publication, shutdown | Slices of 128 sessions. The cursor is a serial number, so it survives the end of any session | One continuous sweep for everything: outcomes would come 250 ms later. Commit results read lazily by the ledger: a failed commit would also spoil earlier batches |
| Incident events | Checked after a session's own inputs ([incident events](incident-events.md)) | Sampling in slices: it keeps the CPU cost |
| Snapshots | 32 peers per step. Totals add each connection's latest sample, so they never decrease. Another thread compares and frees them | Totals read at the start or the end of the pass: they miss a connection that ends meanwhile, or count it twice |
| Reloads | The main thread computes the difference, and workers apply 32 changes per step | A shared immutable table: each worker has its own state per robot |
| Load measurement | 512 peers per step into a histogram. A new limit is applied at a peer's next packet | Rates updated per packet: biased for bursts |
| Growth of the descriptor table | Done at startup and on the main thread | |

The last row was not on our list. A trace of a failover showed one sample with 28 to 57% utilization at about the same
number of connections in every run, and so a wait of 20 to 35 ms. We attribute it to the kernel, which waits for an
RCU grace period when it doubles the descriptor table of a process with several threads.

## Result

The changes (b14bf6a) were measured together, not singly. In three runs on a separate machine, the p99 with 3,000
connections was 1.1 to 3.1 ms in two. In the third, the virtual processors waited 6.4 s for the host's, against under
0.5 s otherwise, and the p99 reached 134 ms. With 30,000 keys it was 0.8 to 1.4 ms in all three.

In between, the p99 was 8.4 ms in every phase and at every size. That was no pause: driven robots had begun to hold
datagrams for up to 8 ms, even on a path with a round trip of 0.1 ms. The hold is now at most half a round trip.

## Retries after a pause

On slower machines, 2,000 robots at 5 datagrams/s used 0.6 of a core, and there were still seconds in which a
driven robot lost everything. No step of the worker was long. The acknowledgement timeout (6d58e0e) had moved the probing
of all paths from 70 ms to about 10 ms after an answer was due. A short queue thus made every robot send 50 probes per
second, ten times its traffic, and that kept the queue long.

Simulated with 200 such robots, 8,000 packets/s of capacity and one pause, percent on time in 7 s, one seed:

| Pause, ms | 30 | 60 | 100 | 200 | 400 |
| --- | --- | --- | --- | --- | --- |
| 449e8c0 | 100 | 99.2 | 88.0 | 84.0 | 80.9 |
| The new timeout | 97.1 | 94.8 | 91.5 | 87.4 | 84.1 |
| Probing all paths 70 ms later again | 100 | 93.8 | 89.5 | 84.4 | 82.2 |
| All retries of a sparse sender 60 ms later and 100 ms apart | 99.8 | 99.8 | 99.8 | 85.9 | 84.2 |

The first probe is no longer delayed; only the distance of 100 ms remains. The delay had a cost that nobody had measured: with `economy` and
10 datagrams/s, 85% instead of 96% were on time in the 500 ms after a path's death, and the p99 latency was 125 ms instead of 40. Once the
other sources below were removed, it gained nothing. Over 3 s, pauses of 60, 100, 200 and 400 ms gave 100, 100, 87.8 and 78.7% with it, and
100, 100, 87.0 and 80.1% without. At half that capacity it was 97.8, 95.4, 79.9 and 64.1% against 93.4, 95.9, 92.3 and 78.1%.

A worker also never discarded while its queue shrank at all, however slowly. It now discards if the queue would still be
over 100 ms at the next check. By itself that changed nothing in this table, and gave 85.4 to 89.3% at 12,000 packets/s
with 40 ms round trips and a pause of 400 ms.

A capture showed a second source. A receiver reports on every path when a periodic frame is 20 ms late. Behind a backlog
the frame is in its own socket, and the reports make the robot suspect both paths. Omitting them during a backlog gave
94.6% in the column for 200 ms. With both changes, 2,000 real robots lost nothing after a pause of 50 ms, instead of 8 to
14%. A pause of 400 ms still cost a driven robot 0.4 to 1.2 s, against 0.6 s in 449e8c0.

At first that change failed `GatewayLoadTest`, for [an unrelated reason](gateway-overload.md#recovery-the-gateways-drops-looked-like-a-policer).
Growing a share from 10 instead of 5 did not help. Doubling it every 250 ms lost control traffic, and 24 to 86 datagrams per robot in a failover.

A third source was the gateway itself. After a pause of 400 ms, a simulated worker spent all its time on 7,000 probes per second,
and read nothing: the answers to its earlier probes were in its socket. A connection that sends nothing now defers its
probes during a backlog or a limit, to a random time 0.25 to 1.25 s after it. Before, all of them probed at once when a limit ended.

Percent on time in the 3 s around a pause, as the mean of four seeds, with paths of 1 ms and, in parentheses, of 20 ms:

| Pause, ms | 100 | 200 | 400 |
| --- | --- | --- | --- |
| 449e8c0 | 91.0 (94.8) | 78.8 (81.0) | 73.6 (71.9) |
| 0c16164 | 81.5 (93.6) | 67.5 (69.4) | 62.8 (58.4) |
| No reports of missing frames during a backlog | 95.9 (100) | 72.8 (79.2) | 65.8 (58.5) |
| Also deferred probes, and the flag for drops (9fda126) | 100 (100) | 87.7 (84.2) | 78.6 (75.3) |

## 3,000 connections: the host or the worker

A build logged each step of the worker over 1.5 or 2 ms, beside the processors' steal time. On an idle machine no step of the
scrapes, reloads or rotations was long. But the worker used 0.65 to 0.7 of a core, so whatever slowed it by a third built a
queue. While two overload tests ran on other cores and shared its cache, 4 of 6 runs had a p99 of 6 to 24 ms in some phase.
Three causes were the product's:

| Cause | Change | Gain by itself |
| --- | --- | --- |
| The worker's own probes, 6,000/s, and as many answers | 500/s per path for all connections, but each subflow at least every 5 s | About 0.1 core, together with the rarer maintenance |
| When a limit ended, all robots measured their links: 80,000 padded packets/s for 200 ms, at 0.9 of a core | Each waits up to 5 s, unless it refuses datagrams | Not measured by itself |
| The maintenance of UDP channels visited all peers in one step, twice per second | Slices of 128 | Not measured by itself; 0.3% of the CPU time, so about 1.5 ms per step |

Afterwards 10 of 11 runs had a p99 of 0.9 to 1.1 ms in every phase. The other had 11 ms in the phase without any action, with
steps of up to 7 ms that we could not attribute. The few long steps of later runs had no page fault, no context switch and only
20 to 106 timers, so we take them for the host's. Deferring the worker's probes from 50% utilization was rejected: that is an ordinary
load, and the first command to a robot should find fresh path states.

## Log rotation and state files

With one rotation per second, forced by deleting the segment, the p99 at 3,000 connections was 0.9, 2.8 and 4.5 ms in three
runs with both changes. The threads that save `robot-epochs` and
`channel-ports` still copy their table under a mutex that a handshake needs.
