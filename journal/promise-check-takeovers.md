# Checking switches, observers and streams from outside

## Problem

The promise check had one driven robot with a UDP application, and three operators that each ran for one takeover. It could not see a command at the wrong robot,
an observer, a driven robot's outcomes or a zone's failure. End-to-end streams also broke two of its assumptions: that a driven robot's applications see the numbers of
its connection, and that a packet has the size of its payload.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which robot was a UDP command sent for? | Any whose request was open during the send call. A request lasts from the start of `acquire_lease` to the return of the next accepted call, or the daemon's exit | Letting the sender name its robot: it would then know more than a real application |
| When was a lease granted? | After the offer of the previous sender's last command. Gateways' applications command every robot without a lease, about 13 times per second | The time in the robot's log: it joins two clock readings, so a stall would give a false violation |
| Does a release follow the last command? | A robot's client reads all queued datagrams before it records a `LeaseChange`. That no accepted command is lost is a timing check | |
| Does a relayed loss have a gap? | Each loss takes one gap number between its two neighbours. In one run that matched 1,616 losses | The earlier rule, by which any gap within 3 s excused any number of losses. It cannot see the third finding below |
| Which log record is a driven robot's delivery? | The one that the sender's outcome names, or the robot's `commands` record. For UDP senders, only the counts are compared | Matching packets by size, which the stream header blurs by 13 bytes |
| Does an observer change anything? | No outcome may rest on its read. With timing checks, the driver loses nothing in a rolling restart while one observer is stopped and one has 150 kbit/s | |

The bound on a grant is loose by up to about 100 ms. It detects a daemon that queues commands while it waits, but not a command that lay in a socket for a few milliseconds.

The run has seven more nodes and the same phases. Parsing each record file in one call, and indexing the logs once, pays for them: 161 s before and after, on two busy cores.

## Findings

A model that wrote none of the takeover found these on real daemons.

| Finding | Cause |
| --- | --- |
| After a planned move, a robot without an operator saw shifted sequence numbers, which contradicted outcomes and `reconcile` | `DownlinkWriter` renumbered the datagrams of every robot |
| 1,268 of 4,175 commands had two or three rows in `reconcile`, many of them false | An operator's links had got one log, and kept separate send identifiers |
| An operator that was releasing got datagrams after losses that had no gap | Gaps ended with the lease, and deliveries did not |
| A robot was told `forwarded` for datagrams that nobody had received | The gateway confirmed what only observers read |

The checker was wrong four times. It kept only the last of a command's rows, and so missed the second finding in one run. It expected a planned move's newer connection to be
still open when a paused client read the reset. It took a backdated capture time for the time of a send. And it expected datagrams of observed robots on UDP channels, which belong to the driven robot.

## Afterwards

Some of these decisions made the check weaker. [Restoring its strictness](promise-check-strictness.md) replaces them.
