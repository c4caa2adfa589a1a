# One daemon for an operator's robots

An operator had an endpoint, a thread and a log per gateway: 137 threads and 795 descriptors with 128 gateways. It sent
every gateway ten requests per second, so 1,000 operators cost each gateway 1.2 to 1.4 cores. A takeover was a process,
and took 0.7 to 1.2 s to start, or 1.4 to 1.6 s with a silent gateway.

## Finding the robot

| Option | Cost at a gateway without the robot | Lookup | Result |
| --- | --- | --- | --- |
| Requests to all gateways, ten per second | 1.2 to 1.4 cores per 1,000 operators | One round trip | Replaced |
| A directory that the gateways share | Gossip, and a new failure domain | One more hop, and stale after a failover | Not built: the next row meets the latency |
| Connect only on demand | None | A handshake with every gateway per lookup, and one in each failover | Not built |
| An idle connection each, and a parked request | A keepalive per 1.5 s, and a request per 30 s | One round trip | Kept |

An idle connection is a robot's connection with a longer keepalive interval, and without path summaries. What remains of its cost is
the worker's wake-up for each keepalive. The duplicate detector takes a silence of several keepalives for a dead process, so its
limit grew to 3 s for operators.

1,000 operators first cost 0.127 to 0.135 core, against a target of 0.1. A keepalive per 2 s gave 0.126, and was not kept. CPU time on a busy host hid the cause, but the gateway's context switches showed it:
half of its wake-ups were timers. Each row adds to the one before, with three workers, in one run.

| Change | Wake-ups/s | Cores |
| --- | --- | --- |
| None | 2,126 | 0.130 |
| The gateway's probe goes with the answer to a keepalive, and a parked request starts no frequent probes | 2,023 | 0.119 |
| The rebalancer takes no turns for operators | 2,004 | 0.113 |
| A quiet connection's maintenance runs when its keepalive arrives, and its timer is 1.5 s later | 1,089 | 0.054 |

The host's load average fell from about 90 to 50 before the last row, which explains part of its CPU time. Rarer probes were not tried: the age bound grows by 0.5 ms for each second without one.

The links share sockets, one log and one series of send identifiers. A link without a session waits in a timer queue: while
each input visited all such links, 1,022 unanswered gateways cost the operator 0.8 of a core, and now 0.2. Each link has a table of all gateways, which takes 200 MB for 1,000.

## A silent gateway

Two robots with one name can be at any two gateways, so a takeover waited 0.8 s for each silent one. Nothing can reveal a robot behind
a gateway that stays silent, however long the wait is. The operator now waits for a connected gateway for its round trip plus 20 ms, and 120 ms
for a first handshake's answer. A gateway that says that it has the robot gets 1 s for the robot's status. If a skipped gateway later reveals a
second robot, the takeover ends, because it would not have started. A second robot that starts later does not end it, as before.

An observation has done this lookup already, so a switch sends the release and the acquisition together.

## Commands in a switch

Each acquisition has a new session, which a gateway binds to one robot, and a client names the robot in each send. A UDP
datagram names none, so it is refused unless the kernel received it after the grant. The commands thus start one round trip
after the switch, and the first one arrives after one and a half.

## Results

[Measurements](../docs/measurements.md#an-operators-daemon) has the figures of `benchmarks/operator_daemon.py`.
