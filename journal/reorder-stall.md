# The reorder stall when a path dies

## Problem

When a modem died, a driven robot got no command for 116 ms although its other modem worked. Only a later datagram on the *same* path proved a loss,
so the buffer waited until 8 ms before a deadline. The floor is the surviving path's delay, one period and the detection: about 61 ms for commands and 78 ms for video.

## Choice

`LossTimer` computes from each path's latest arrival when a missing datagram is lost. It has no timer state to cancel, and runs only while a successor waits.

- Any later packet on the path proves the loss, also a probe. So does the path's removal. Both hold for every robot.
  Without this, an unused third path, which is never silent, would block every frame that has more datagrams than a successor names.
- With a weight above 1, the datagram is also lost when it is overdue (the mean delay, four deviations and 8 ms) and its path has been silent for 55 ms, and for 20 ms more than its longest stall of the last minute.
- The silence of an unused path starts when the missing datagram's predecessor would have arrived there. Without that, the first frame on an idle link of 0.5 Mbit/s was given up while it was being transmitted.
- Silence shortens a wait by at most 150 ms, so traffic with only long lifetimes still outlasts long stalls.
- A packet that was itself delayed by over 35 ms postpones "overdue" on all paths, because a host or a shared hop may have stalled.
- Silence is measured up to the start of the latest read that emptied all sockets, so a paused or backlogged receiver gives up on nothing that it has not read.

Median of the robots' longest gaps in ms, with operators, on modems of 20 and 35 ms. The first row has 20 seeds, and the other simulations 8:

| The faster path | Commands, before | After | Video, before | After |
| --- | --- | --- | --- | --- |
| Dies silently | 117 | 66 | 111 | 81 |
| Goes down, announced | 115 | 60 | 103 | 77 |
| Dies in the measured direction only | 139 | 87 | 121 | 93 |
| Gets a delay of 400 ms | 116 | 72 | 109 | 82 |
| Dies beside two others | 113 | 74 | 85 | 76 |
| Dies beside a metered standby | 113 | 71 | 101 | 87 |
| Dies, with the operator 30 ms away | 79 | 65 | 140 | 79 |
| Dies, on real sockets (`benchmarks/takeover.py`, 10 runs) | 114 | 56 | 105 | 52 |
| Of the operator dies, on real sockets | 82 | 49 | 90 | 63 |

With the operator 30 ms away, the missed video also fell from 3.6 to 1.8%.

## Cost, and other robots

A first stall cannot be told from a death. Percent missed and longest gap, with 10 handovers per minute and one death, 20 seeds:

| Robots; handovers | Waiting until the deadline | Silence of 55 ms | Of 85 ms |
| --- | --- | --- | --- |
| Driven; 30 to 60 ms | 0.195, 124 ms | 0.228, 66 ms | |
| Not driven; 30 to 60 ms | 0.177, 118 ms | 0.238, 63 ms | 0.196, 71 ms |
| Not driven; 60 to 100 ms | 0.176, 120 ms | | 0.356, 93 ms |
| Not driven; none | 0.174, 114 ms | 0.174, 54 ms | |

The misses of other robots would rise with either threshold, and nobody steers by their datagrams, so they keep waiting.

## Rejected

| Option | Why |
| --- | --- |
| One stall memory for all paths | 0.220% instead of 0.232% with handovers, and a gap of 69 instead of 66 ms. But one path with regular stalls, such as a scanning Wi-Fi, would disable the rule for the others |
| Giving up after the jitter alone | A gap of 60 ms, and 0.73% of the video missed without a fault, against 0.10 |
| The sender announces the numbers that it has abandoned | A wire change, for 68 ms and more misses with handovers |
| Commands alternate between the paths | 51 ms, but 0.48% missed with handovers, and the latency of the slower path |

A model that reviewed release 0.4.0 measured the last three with prototypes.
