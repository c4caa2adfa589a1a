# A modem that reacts to traffic, and checking the 99% guarantee

## Problem

The first sender met the guarantee on plain links and missed it widely on radio traces. Traces cannot show what
depends on the sender's own behaviour: a probe keeps a modem awake, and a backlog needs no grant. The random search
checked safety only, and three safety mutations survived 2,000 seeds.

## The modem

The link model stores no packets, and computes each departure at entry. That fits grants, HARQ, promotion and
handovers, but not DRX, because a later uplink packet wakes the modem. Holding downlink packets for the whole cycle
is simpler, but then the answers to that uplink packet queue behind them, and a sender would be tuned against an
artefact. So a sleeping modem defers a packet, which enters again each millisecond. Both directions of a link now
enter in order of time. The summary of `fleet.toml` with 200 robots stayed identical, and the sort's cost was within
the noise of a shared machine (14 and 15 s against 12 and 16 s; 10 against 7 s in a first run).

| `scenarios/radio`, 30 robots, seed 1 | 0.1.0's sender | The second sender, when it landed |
| --- | --- | --- |
| `parked-robots-asleep` | 91.3% | 99.9% |
| `frequent-handovers`: first 500 ms; from 1 s on | 99.6%; 99.3% | 99.1%; 99.9% |
| `grants-and-harq`: first 500 ms | 98.8% | 98.6% |
| `dormant-standby`: first 500 ms | 96.3% | 96.5% |

## The guarantee

The generator could have flagged the scenarios that meet the conditions. Instead the checker derives them per robot
and per offer, so every report has the figure, and the quiet parts of fault scenarios count too. It takes the worst
case of a link's round-trip time, which leaves `fleet/ordinary-day` uncovered although 99.9% arrive.

A plain 99% threshold fails by chance in a scenario of 12 robots, where one frame is 1% of a failover. The margin
assumes groups of ten misses. In 4,000 seeds, 99.78% of 12.4 million steady datagrams and 99.24% of 1.07 million
failover datagrams were on time. One scenario missed the steady part (seed 2424: light traffic beside a very bad path).

30 scenarios missed the failover part. Those that we read had light or high-priority traffic, a standby path, a
dying path with much jitter, or a thin path that rejoined. The check first failed each of them. It now warns, and
fails only on the sum, because the guarantee is stated as a mean; they remain misses of its strict reading.

## The mutations

| Mutation | Why it survived | New check | Failing seeds of 300, first and second sender |
| --- | --- | --- | --- |
| Gaps omitted at a reset | A reset excused the whole tail | A logged gap needs an event | 15, 29 |
| Tail gaps 3 s late | Gaps were owed only at the end of the run | 2 s after the deadline, on a good path | 4, 1 |
| Replays keep a connection alive | A replay counted as a delayed packet, which postpones the reset; and none came after 2 s | Only first copies count; `replay_ms` up to 20 s | 1, 4 |

Ignoring all replays was wrong: when an overloaded socket has dropped the original, the replay is the first copy, and
rightly keeps the connection alive.
