# The log tools for a fleet: a byte search, an external sort, and parallel passes

## Problem

Each command decoded every segment on one core, and `events` kept all entries in memory. A review extrapolated a fleet's day to hours, and to more memory than any host has.

The input below is `generate_fleet_logs` for 10 gateways: 2,500 robot-hours, 1.8 GiB on tmpfs. The host had a load of 60 to 250 on 32 cores, so the times are upper bounds.
The old program was built with -O1 and the new one with -O3. Every output has the same checksum as before, and a model that tested the change made 409 further comparisons on subsets and damaged logs.

| Command | Before | After, on 3 cores |
| --- | --- | --- |
| `events --robot` | 23 s | 1.5 s, of which 2.3 CPU s |
| `events --all-robots` | 53 s, 1,034 MiB | 39 to 47 s. On one core 54 MiB, and 43 MiB for a tenth of the logs |
| `reconcile` | 55 s, 213 MiB | 17 s, 380 MiB |

## One robot

| Option | Result |
| --- | --- |
| All cores, and nothing else | Not built: 20 CPU seconds remain |
| A list of robots in each segment's trailer | Not built. It would save reading the gateways' logs, but no live, crashed or older segment has it, and those are the segments of an incident |
| Search the bytes for the name, and then for its keys | Chosen. An opening record has both verbatim, in every version |

An unrelated segment is not dropped, but shortened to its first opening record, which still names its writer and its gateway. Of another robot's segment, only 16 KiB are read.
A gateway's segment is read whole, and its checksums are verified, because damage could hide the robot. That took half of the time with Boost's CRC, so the tools use zlib's.
The gateways' logs are a third of the bytes. For a whole day of a large fleet, `--since` and `--until` must therefore narrow the search.

Two answers have changed: damage in another robot's log is no longer reported, and without the robot's own log, a gateway may be shown by its key where another robot's log has its address.

## All robots

A streaming merge of the writers was not built. A clock step makes one writer's times decrease, and it would hold a segment of every robot at once.
The entries go through an external merge sort instead, with their original order as the tie-breaker.

The peak still grew at first: 74 MiB for one gateway and 107 for four. glibc had raised its mmap threshold after the first segment's buffer, and later buffers left holes in the heap. A fixed threshold removed that.
What still grows is the index, by about 1 kB per segment, and one open run per connection.

## Reconcile

One thread per pass would be simplest, but a pass holds over 100 MiB, and this input has few of them. Smaller passes would change the order of the rows and where they are split.
So the plan is unchanged, and the work within it is parallel: a digest of each segment for the index, the segments of a pass, its windows, and the formatting. Each merge is in the old order.
The next pass runs while the previous one is reported. That, and a segment's buffer for each thread, is the additional memory: 1.2 GiB with 32 threads, before the fixed threshold.
The gain ends at the number of large segments in a pass, and at the one thread that passes on the findings.
