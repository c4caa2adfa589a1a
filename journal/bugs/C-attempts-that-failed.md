# Attempts on the sender's open issues

Models that tested timing found these bugs. Each has an expected failure in `tests/regression`. Figures are simulated percentages on time, on 8 to 10 seeds. None of the attempts was kept.

| Bug | Attempt | Before | With it | Why it was not kept |
| --- | --- | --- | --- | --- |
| C7: control in the 2 s after 40 robots fail over onto a full backhaul | Bound the bytes in flight on a robot's own sight of a queue, without the gateway's report that it is shared | 97.0 | 97.9 | Still under 99%, and the worst seed fell from 92.9 to 87.2 |
| C7: control in 5 s around a fall of the capacity to a third | A rise is urgent from 60 ms RTT instead of 95, and a drain withholds 1.6 times the queue instead of 1.2 | 96.7 | 97.05 | That is 148 ms missed instead of 165, against a goal of 150, and real daemons miss about 200. Early urgency [makes robots yield to uploads](../overload-onset.md) |
| C8: search seed 7800132 | Paths take turns whatever their queues, so that the policed one gets less | 97.6 | 98.3 | Still under 99%, and [recorded links need those terms](../remaining-misses.md) |
| C9: 500 ms after a one-way death, video | Confirmations are planned a reverse delay later | 97.5 | 99.4 | The losses move to earlier offers: the whole run has 99.45 instead of 99.51. The median latency is 46 instead of 26 ms |
| The same, 200 single datagrams per second | The same | 98.3 | 98.7 | Still under 99% |
| The same, 10 per second | Probes from 4 datagrams per second instead of 25 | 92.3 | 97.5 | Still under 99%, with 38% overhead instead of 26% |

With 80 robots on 12 gateways, the first scenario has 99.2% (3 seeds). A backhaul for only 21% of the load leaves 55%.

Of the public targets, two that 0.3.0 met are missed. `policed-keyframes` has 99.589% on time for a limit of 99.6% on its one seed; on 12 others, both versions have 99.62%.
A quarter of the early growth of a policer's rate gave 99.63%. The overhead of `sparse-commands` is 477% for a limit of 470%.
