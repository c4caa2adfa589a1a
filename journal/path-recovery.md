# Recovering paths without a restart

## Problem

Field tests of 0.1.0 found outages that lasted a minute or until a restart. They had two causes. A path
never changed what had failed: its source port, its gateway address, or its route to DNS. And one
unauthenticated DNS answer could replace the address of working subflows.

## Results

Daemons in network namespaces, two NAT modems with 40 and 60 ms RTT, 200 datagrams/s, on a machine with
a load average of 34 on 32 cores. Times run from the moment that the path is usable. 0.1.0 ran once,
and this design three times. Each fault exercises one mechanism, so the gains are separate.

| Fault | Mechanism | 0.1.0 | Now |
| --- | --- | --- | --- |
| Both modems forward without NAT for 17 s | New source port | over 25 s | 0.25, 1.1, 1.15 s |
| First start behind a dead default route | DNS per path | over 25 s | 0.2 s each |
| The gateway moves | Lookups on silence | over 25 s | 1.1, 1.15, 1.2 s |
| The same, with a dead default route | Both | did not connect | 1.2, 1.26, 1.3 s |
| IPv6 fails on a joined path | Replacement join | 23.1 s | 1.01, 1.02, 1.08 s |
| An MTU black hole ends | Probes on demand | over 25 s | 0.45, 0.6, 2.26 s |

## Decisions

The rejected options were reasoned about, not built.

**Race all addresses.** 0.1.0 tried one address for 3 s, then the next. With an old and a new address
in two families and a portal's answer, one cycle takes 15 s, and a shorter time per address breaks joins
at 1.2 s RTT. Now a handshake sends its Requests to every address, so no source of addresses needs to
be trusted or ranked. A dead path's traffic grows with the number of addresses.

**Open the new subflow before closing the old one.** Removing a subflow after 2 s of silence would make
every coverage gap end with a join, and would end a subflow that still works in one direction. For the
same reason, a path keeps receiving on the port that last worked while it sends from new ones.

**Query only over silent paths.** Refreshing 12 names on 3 name servers every minute would cost an
estimated 240 bytes/s on a metered standby, several times its probes. The system's resolver remains a
source, because c-ares does not use NSS modules such as mDNS.

**A gateway replaces a full send buffer.** A packet that awaits ARP stays charged to its socket for 3 s,
and the default buffer holds about 200. A second socket for unresponsive paths fills the first one
anyway before the paths count as unresponsive. A fixed pool only raises the number of robots needed. So
on `EAGAIN` the worker opens another socket in its `SO_REUSEPORT` group, to which nothing is steered.

**ICMP only shortens the MTU search, and only on robots.** `IP_PMTUDISC_DO` would let one forged message
lower the limit. With `IP_RECVERR`, each ICMP error fails the next send and occupies the receive buffer,
which on a gateway belong to all robots.

**Test segmentation by its effect.** Once per process, two segments are sent over loopback. That also
covers a system that knows the socket option and ignores the control message.

**One DSCP per end.** A code point per priority would reorder the packets of a subflow, and the reorder
buffer takes a later packet on a path as proof of a loss. The gain on real Wi-Fi was not measured.

## A wrong guess

The first version took "responsive" from the data plane. It passed every test with one path. With two
paths and a flow broken on the downlink only, the feedback arrived over the other path, so the robot kept
the broken flow until the 20 s subflow timeout. `AnswerMonitor` now also requires arrivals on the subflow
itself, and that test takes 3.3 s.
