# One model per path, and a controller with states

[sender-control-law.md](sender-control-law.md) describes the sender of 0.2.0, which this replaced in aedf86a and the commits after it.
[The manual](../docs/internals/congestion.md) describes the result.

## The problem

0.2.0 was tuned on one light traffic mix. On 480 random scenarios of eight kinds, it transmitted datagrams that then
missed their deadlines: 12% under overload, 11% behind policers and 4% with large keyframes. On real sockets at 1.2 times
the capacity, 43% were late. When 800 of 3,000 robots failed over, the surge warning did nothing, because it averaged over
the unaffected robots too, and 53% of control was on time in the first second.

Figures are simulated unless stated. A triple is the percentage of datagrams in incomplete batches, of control datagrams
missed, and of transmitted datagrams missed, over 60 scenarios of a kind.

## Prototypes

| Prototype | Result | Why it was not adopted |
| --- | --- | --- |
| Seven fixes on top of 0.2.0 | Most targets | Over 800 lines and 70 constants. It retested capacity with frames: 65% on time on a link that starts slow, against 90% |
| One law for delay and loss, on a fluid link | The best random cases | It yielded to an upload (79% after a failover) and to 5% random loss (86%), and false limits cost two points on rate traces |
| One rate for link and limit | Policer misses doubled | A policer passes bursts at the link rate and sustains less |
| A permanent window for `low` | 99% through the onset | A failover that fits had 95% |
| Fixed delay thresholds per priority | 82% through the onset | Delay steps had 82% |

## The stages

Each row adds one stage to the row above. Other work on the sender also lies between the rows.

| Stage | Aggregation | Overload | Keyframe | Policer | Rate traces | Shared cell |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 4.0/.18/.49 | 60.2/4.5/11.9 | 19.6/.74/4.1 | 30.6/.22/11.5 | 7.1/2.1/1.9 | 7.9/2.1/1.8 |
| Link model, admission, pacing, padding | **1.8/.18/.14** | **49.7/.36/.80** | **18.4/.18/.17** | 30.1/.23/11.1 | 7.4/2.2/1.9 | 8.2/2.6/2.1 |
| Controller and first policer model | 1.8/.19/.14 | 48.7/.36/.84 | 18.6/.24/.39 | **14.9/.27/1.5** | 7.4/1.7/1.6 | **7.3/.71/.70** |
| After the fixes below (9b49b54) | 1.8/.18/.14 | 49.7/.49/1.0 | 18.5/.20/.39 | 11.3/.23/.78 | 6.6/1.5/1.5 | 7.0/.95/.81 |

Single changes, each against the build of its moment:

| Change | Gain |
| --- | --- |
| The link meter takes the lesser of forward and reverse jitter | Rate traces 9.0/2.2/2.2 to 8.6/1.7/1.7. Forward jitter includes the changes of rate that it should follow |
| The steep-rise detector and deferral | Shared cell 7.4/1.3/1.1 to 7.2/.75/.73; rate traces 6.9 to 7.2 missed |
| Neither of them on a link that was full in the last 10 s | Rate traces back to 7.0 |
| Refusing at a second increment, instead of deferring | Control at three times the capacity: 87.7% to 90.9% |
| The bound on bytes in flight | Shared cell 7.3/.98/.94 to 7.0/.80/.75 |
| Keeping the previous rate at a failover onto a standing shared queue | Control at 2.8 times the capacity: 87% to 92% |
| Leaving a busy link idle for 2 ms every 400 ms | Without it the own queue passed for delay, and was 104 ms after two minutes |

## Failures and wrong guesses

- **Any four losses near a line as a policer.** Random loss of 5% on even traffic then delivered 78 to 90%. The range of
  n random losses about a line follows Kuiper's distribution, which gives the 20 that are needed now.
- **Two outages as a policer**, because the scheduler sends only one frame into each. Lost probes now extend the run.
- **Refusing at one rise plus overdue feedback** gained a point at three times the capacity, and refused 2% of the traffic in repeated
  85 ms stalls.
- **A target delay that grows with the jitter**, again: on a 4 Mbit/s bottleneck some senders took most of it, and 76% of sent datagrams were on time.
- **A base delay that is frozen during overload, and a drain that grows while the queue is never empty.** The queue of that bottleneck
  was long for another reason. Senders measured the shared link as their own and ignored its delay, and the additive increase undid each reduction
  at 0.3 Mbit/s. The growing drain also starved robots beside a bulk flow (42% against 50%).
- **Second waves after an onset** looked like a fault of the law. They were robots that moved to another gateway for balance, and started
  without limits. A congested robot now declines that.
- **The failover limit on correlation alone.** Grant cycles of 40 ms correlate by chance, and 10% of a fitting load was refused. It now needs low jitter.
- **Transmitting the rest of a batch that can no longer arrive**, as 0.2.0 did, completes no frame. With both links cut from 6 to
  1.25 Mbit/s, 5.6 frames arrived in part, against 5.7 with the refusal and 5.8 in 0.2.0 (means of 12 seeds). Checking the whole batch
  again before its first packet also gave 5.6. The refusal stays, because it keeps the late part of a long message off the link.
- **A mean rate from small packets.** The jitter of one pair of 100-byte packets made an unlimited link look like 0.2 Mbit/s.

## What was not achieved

- The sender was to be smaller than 0.2.0's 5,677 lines and 159 constants. It is larger: policer, padding, placement and onset needed more
  than the surge warning and the two capacity meters gave back.
- It also executes more instructions per datagram, mostly because every packet estimates every path anew.
- A failover onto a full backhaul stopped control for about 0.3 s, and an upload's slow start cost video for 3 s or longer.
  [overload-onset.md](overload-onset.md) describes how both were fixed.
- Two runs of losses always lie on a line. Fitted rates were as low as a fifth of the true one, probably because the scheduler
  avoided the path between the runs, and the bucket overflowed. [token-buckets.md](token-buckets.md) replaces that fit.
- The local queue of a modem or qdisc became an input later: [local-queue.md](local-queue.md).
