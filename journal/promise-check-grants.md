# Checking grants, pages and shared threads from outside

## Problem

Grants, the console and threads that follow the load came with new promises, and only with their authors' tests. A model that wrote none of them listed the promises and tested them on real processes.

| Promise | Safety checks | Timing checks |
| --- | --- | --- |
| A holder commands and reads only what a grant permits, and nothing after its expiry | `holder_stays_within_grant` | |
| A narrower grant or an issuer's removal applies within about a second | | `grant_change_delay_s` |
| A renewal interrupts nothing | | `unplanned_resets_in_rolling_restart` |
| A page gets nothing late, twice or out of order, and sees each gap and reset. A command that TCP delayed is dropped. Its outcomes are true | The existing checks, with the page as a long-lived operator | The same |
| `low-latency` keeps all of that under a lease | The same, on a third switched robot | |
| Moving workers between threads changes no answer | The same, with a gateway of 8 workers | |

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which grant applies to a datagram? | Any that was written before its delivery, and expired after its offer. Grants last 5 s, so a narrowing is enforced 3 s later at any load | The latest one: a gateway that is cut off cannot know it |
| What is the page? | The real library in Node.js, behind a hop that stalls for 30 ms to 3.5 s in either direction. Python makes the calls and writes the records | A client of the protocol: the deadline check and the receipts are in the library |
| When may a silent page have lost its lease? | From its latest answered call, if a long stall, a close or the state's error follows | Only the state's error: the next call replaces it before the page sees it |

A library that allowed 100 ms beyond the deadline gave 104 violations of `deadline`.

The gateways' applications read the same datagrams as the page, so the run rarely depends on the page's receipt. A separate run had no such application, and three pages on one console,
with 25 stalls and pauses: each of 2,834 `delivered` outcomes had a read by the driver's page, and no page reached a robot outside its grant.

The check's load is too low to split a thread. So one run used a build that moves workers at every third report of load, and ticks at any rate. A separate program stepped the load of 48 robots between
300 and 70,000 datagrams/s, on two gateways of 8 workers that were paused, drained, reloaded and killed. Neither found a violation.

## Findings

| Finding | Found by |
| --- | --- |
| [A holder read a robot for up to 2.5 s outside its narrowed grant](bugs/holder-read-outside-grant.md), if that robot returned to the gateway | `holder_stays_within_grant`, in one of five runs |
| After a narrowing, the holder still got the robot's statuses, and its client was told that the observation was active | A script |
| [A renewal that the gateways refused ended the takeover](bugs/refused-renewal-ended-takeover.md) at their next restart | A script |
| A page that connected again got the same epochs and sequence numbers for new datagrams | A script, which counted each position twice |

All four are fixed. The lease calls of the C and C++ clients had no fault, with bad arguments and in 150 random switches.

## Results

After the last change of the daemons, three runs (seeds 21 to 23) offered 1,369,227 datagrams under 921 faults, at a load average of 56 to 170, and had no violation of the 55 safety checks.
One mixed two releases and froze the host for 200 ms every 2 s. One used the Debian package's program, which is optimized by a profile and at link time.

Three timing checks missed their limits in the two full runs of this design, which shared a busy host. Each also missed it at bf7cf5fe.

| Check | Measured | Limit | What is known |
| --- | --- | --- | --- |
| `miss_ratio_after_path_death` | 0.3 and 1.2% | 1% | One run has about 1,700 such datagrams. Five runs of bf7cf5fe had 0.2 to 1.4% |
| `stall_detection_delay_s` | 0.15 and 0.25 s | 0.1 s | The guess that slow reads had raised the timeout was wrong: they took under 5 ms. A backlog that starts with a burst doubles the timeout, which would explain 0.2 s. That is not confirmed |
| `final_robots_per_gateway` | 5 | 3.64 | The check counts robots, and gateways balance datagrams per second, so it needs replacing. By packets, the busiest gateway of one run had about 1.5 times the mean, which is not explained |

## Not covered

Video frames and the page itself, which need a browser; TLS; and a supervisor with a grant, except in one script.
