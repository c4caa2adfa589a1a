# Which conditions the 99% needs

## Problem

The guarantees copied the checker's conditions, and nobody had tested whether the transport needs them.

## Results

Simulated just outside each condition, with 20 seeds. Unless stated, one path has 46 ms RTT, 10 Mbit/s and 0.4% loss, so that 99.6% is the most, and carries 200 datagrams/s in three priorities.

| Condition | Outside it, percent on time | Decision |
| --- | --- | --- |
| A worst-case RTT under 100 ms | About 100 ms on average, with retransmissions: 99.6 | Kept: it is the requirement's own |
| Loss under 0.5% in each direction | 5% in the reverse one: 99.6 | The same |
| 1.25 times the load plus 200 kbit/s | 1.1 times alone, on a link, a policer or a hop of ten robots: 99.6. 1.2 times beside Poisson traffic: 98.9 | 1.1 without other traffic. With it, the spare capacity is only a mean, and the misses are refusals while a queue stands |
| The largest batches within 30 ms | 80 ms: 99.6. 100 ms: 98.7 | 130 ms with the round trip. The bound is 150 |
| No bulk flow | One: 99.1 to 99.5. Four in a buffer of 20 ms: 98.4, all of them transmitted | Deleted; such drops count as the path's loss. Yielding to a long queue is outside the RTT condition |
| An MTU that was always 1,500 bytes | 1,400, or risen again: 99.6. 1,000 to 1,280: 99.2. 600: 98.9 | Replaced by the bound: `k` packets lose `k` times as much |
| Payloads up to 1,316 bytes | 1,400: 99.6. 2,500: 99.2. 5,000: 98.4. Small datagrams beside messages: 99.5 in all | The same |
| NAT mappings of 30 s | 10 s and 1 s, also with rare commands only: 99.5 to 99.6 | 10 s, since an idle path is probed every 5 s |
| No recorded trace | A generated one of 3 to 12 Mbit/s and 15 to 39 ms: 99.6 | Deleted. Only the checker cannot judge a trace |
| 5 s of stability | From 0.5 s after an outage or a long delay: 99.5. After a slow or lossy period, from 1 s: 98.6 to 99.0, and from 2 s: 99.3 to 99.5 | Kept. The end of a policer takes longest, because only traffic above its rate can show it |
| 1 s after the start | That second, beside a lossy path: 90.5 | Kept: the handshake and the first loss samples take round trips |
| No bad path of a higher priority | One that is lossy, narrow, distant or has 150 ms of jitter: 99.4 to 99.8. One that stalls for 300 ms every 2 s, beside a standby: 98.8 | Deleted. A stall falls under the last row |
| All lifetimes from 150 ms | 70 or 100 ms, or control with 60 ms: 99.6 | Only the datagram's own, except for [one known issue](bugs/C4-short-lifetime-displaces-video.md) |
| No stop, drain or CPU shortage in 5 s | From 0.5 s after a stop or a drain, and from 2 s after a stop of 20 s: 99.6. After a CPU shortage, from 0.5 s: 92.8, and from 2 s: 99.6 | Kept for the robot's own gateway: only six robots were simulated, and a fleet takes longer to reconnect |
| No path failure within the lifetime | Not simulated again | Kept: a datagram that is sent once is lost with its path |

The checker keeps its conditions, so the random search does not cover the wider ones.
