# Incident events

## Problem

Five modem outages of 400 ms left no record. The daemon compared path states once per second, and only
for standard error. The API has no event for such an outage, because the subflow stays open.

## Options

| Option | Assessment |
| --- | --- |
| A record at every change of a path's status | Exact times, but `suspect` is usually a false alarm, and the scheduler would have to know of the log. Not built |
| Sample the statistics every 100 ms | Needs a timer, and allocates between commits. Not built |
| Sample at each log commit, every 250 ms (chosen) | No wakeup and no write of its own. An outage that no sample sees still shows in the path's count of lost packets |
| A separate event file | A second synced file would double the flash writes, and need its own rotation and retention. Not built |

Statuses and reasons are stored as text, so a new one needs no new format version. That costs about
ten bytes per record, which the rate limit of one record per second, path and kind bounds.

## Replacing the sampling

Sampling at each commit paused a worker for 10 ms ([tail latency](gateway-tail-latency.md)), and the robot daemon had a
second detector for its standard error. Since b14bf6a one detector in the core serves both. A path's status depends on
the time, so there is no single place where it changes. The detector therefore runs after a session's inputs, at most
every 100 ms, and needs no timer because a failing path is probed more often than that.

A complete check every 100 ms took about 5% of a worker with 3,000 quiet connections. Now it first counts the paths
that answer, and reads the rest only once per second while all of them do (59daedd).
