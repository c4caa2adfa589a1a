# End-to-end streams in the relay

**Result: merged, with observers.** It was first built as a trial, which the sections up to "What `reconcile` needs" describe, against bd88c6d9.
[From the trial to the product](#from-the-trial-to-the-product) has what changed since, and [observers.md](observers.md) the subscriptions.
Commands survive a planned move beside long messages without barriers. A crash is no faster.

## The problem

The relay rebuilt order on each leg and in each epoch. The gateway sends all of a robot's channels in one order, so long messages need
placeholders and deferral. The robot accepts nothing from its old gateway after a datagram of the new one, so commands need barriers, and
the new gateway must withhold its own messages. Five classes derive order or gaps, and observers would need all of that once per subscriber.

## The design as built

- **Substreams.** The source gives each datagram a `StreamHeader` with an index per (channel, subchannel). A stream is an operator's session, or
  one grant of one robot process (`StreamId`, instance plus term). `StreamSender` and `StreamReceiver` (`src/takeover/stream`, 337 lines) serve both directions.
- **The source states what to wait for.** The proposal had the receiver infer that, with the gateway as a slot of `ReorderBuffer`. Instead the header has
  `awaited_end`: predecessors below it took another route and have not expired, and any other missing predecessor is lost. It is 0 (not sent) outside
  moves and after a failover. The receiver knows no gateways, and a failover causes no wait. The slot variant was not built: it cannot tell a
  failover from a move, or a lost first datagram of the new route from a slow last one of the old.
- **Waits** end 10 ms before the waiting datagram's deadline. Requests and statuses carry each substream's `expired_end`, which reveals tail losses.
  Gaps have exact counts. A release is complete when the receiver has settled all commands.
- **Batches.** The receiver holds a batch until its end, and delivers it at once, so batches from two gateways do not interleave.
- **The gateway** wraps the robot's message with the epoch, and sends each batch on its substream with its own priority. A refused batch is dropped at once.
- **The core had to change**, which the proposal did not foresee. `Handover` paused the new session and then discarded the old one. A driven robot now
  receives on both (`is_overlapping_`). `DownlinkWriter` then assigns increasing (epoch, sequence) at delivery. It also holds the new gateway's exempt
  datagrams, which have no stream, until the old connection's `Reset` or 10 ms before their deadline.
- **`CommandRoute`** switches every substream at once, except one that mixes lifetimes and has a long batch on the old link. That one stays until the batch's
  outcome, the next long batch, or 1 s. The old link remains a command route until its queue is empty.
- **Operators no longer see planned moves.** `LeaseStatus::first_epoch` names the start of an unbroken chain of connections. Only a change of it, a reset, or
  2 s without a successor ends the applications' epoch. Each takeover starts a new epoch, with sequence numbers from 0.

**Deleted:** `UplinkRelay` (placeholders, deferral), `SuccessorQueue`, `MoveBuffer`, `RelayReceiver`, `EventSequencer`, `BatchGuard`, `CommandLedger`,
`CommandGapWriter`, barriers, readiness, `RelayedGap`, `kStreamSubchannel`, the waiting queue of `OperatorLeg`, and the arrival rules of `RobotLeg`.
**Kept, against the proposal:** `MoveCoordinator` (operator search, and no move during a preemption), the stored epoch, `CommandRecorder`, the batch
assemblers, and a small `CommandRoute`. **New:** the two stream classes, `DownlinkWriter` and `UplinkWriter`.

## Measurements

All are in virtual time, against bd88c6d9. The patch makes the checker stricter: increasing (epoch, sequence) is now checked at the robot too.

### Planned moves beside long messages

Each row sums seeds 1 to 4 of this scenario, 73 moves. A message flow is `{direction, peer = "operator", channel = 9, priority = "low", rate_pps = 1.5,
size_bytes = 200000, lifetime_ms = 1500}`.

```toml
duration_s = 10
warmup_s = 2
robots = 12
gateways = 2
path = [{name = "lte", delay_ms = [10, 30], rate_mbps = 4}]
operator = [{name = "driver", robots = [0, 12], delay_ms = [5, 25], rate_mbps = 20}]
traffic = [{direction = "down", peer = "operator", channel = 1, priority = "high", rate_pps = 50, size_bytes = 100},
           {peer = "operator", channel = 2, rate_pps = 60, burst = 3, size_bytes = 1000}]
event = [{at_s = 3, until_s = 5.9, gateway = 0, action = "drain"}, {at_s = 6.3, gateway = 1, action = "drain"}]
```

No run had a reordering, a duplicate, a late delivery or an unreported gap. The table counts accepted datagrams that were lost.

| Variant | Main | Streams | Without `awaited_end` | Without the overlap |
| --- | --- | --- | --- | --- |
| No messages | 0 | 0 | 0 | 0 |
| Messages down | 0 | 0 | 0 | 0 |
| Messages down; operator 4 Mbit/s, robot 30 | 0 | 0 | 2 | 23 |
| Messages both ways; 200 commands/s; operator 1 to 45 ms and 6 Mbit/s, robot 5 to 15 ms and 30 | 0 of 100,992 | 0 | 88 | 15 |
| Messages down, and an exempt channel | 0, and 73 commands refused | 0, and no command refused | | |
| Messages up, with either link as the bottleneck | 0 | 0 | | |
| Messages down, and 20/s with 150 ms on the same channel: losses that the checker blames on moves | 0 | 0 | | |
| The same upwards; operator 4 Mbit/s, robot 30 | 71 | 71 | | |

In the last two rows, about 5,400 to 5,900 short datagrams expire behind the messages in both versions, with or without moves.
**The last row is a bug of main too, and is in the known issues:** nearly every move loses a message.

### The rest

| Case | Main | Streams |
| --- | --- | --- |
| `search --operators`, 600 seeds from 770,000 and 400 from 880,000 | 0 fail | 0 fail; 770,331 failed before a fix, so only the 400 are unseen |
| The same: misses under the on-time guarantee, of 112,021 (cause not examined) | 0 | 12 |
| The seeds that `search_test.cpp` names, with operators | 52,001,796 and 74,002,176 fail | 52,001,796, 74,000,368 and 74,001,732 fail; all are known-issue seeds |
| `regression_test` | | 238 pass, none fails, and the rest are expected failures |
| `takeover_test` | | 120 pass, after the changes listed below |
| Crash (`takeover-failover.toml` with 100 robots), longest gap of commands in 4 seeds, ms | 157, 147, 150, 146 | 141, 143, 153, 151 |
| The same, of video | 171, 169, 172, 172 | 172, 178, 179, 177 |
| The same, median latency of a video datagram | 47.2 ms | 49.9 ms, presumably the wait for the frame's end |
| The faster modem of 48 robots dies: longest gap of commands; of video; video missed of 103,680 | 142; 155; 1,143 | 142; 188; 1,280 |
| Operators 55 ms away, stated clock errors, 8 Mbit/s of video: missed of 318,666 | 3,468 | 3,332 |
| The same, with `slack < 45ms` in `Receiver::compute_wait_end` (not in the trial) | | 342 |
| `FramesBesideMessagesCrossLegsThatLeaveLittleTime`, 4 seeds: lost of 9,140 | 14 | 28 |
| Seed 74,001,732 (20 ms of jitter) with 6 robots, 4 seeds, 37 moves: commands missed; losses blamed on moves | 154; 0 | 134; 13 |

So a distant operator's loss is in the core, as its review said, and needs its own fix. The known issue "An interrupted frame reaches the operator in part" loses its
trigger, since another datagram no longer splits a batch at the gateway, unless it has the same priority. The other relay rows remain.

## What failed, and wrong guesses

- **A mixed substream that stays on the old link until its long batch has an outcome** lost 71 messages in 73 moves. The next message started before that outcome, so
  the 1 s limit forced the switch inside a message. Now a long batch with a later deadline takes the new link. `MessageSurvivesBesideShortCommandsOfItsChannel` fails without that.
- **Keeping `Handover::failure_time_` during the overlap** lost 4 datagrams in 120 moves. An old gateway whose answer was 50 ms overdue counted as failed, and its downlink was discarded.
  Nothing waits in the core any longer, so the rule is off there, and those moves lose nothing.
- **Deleting `BatchGuard` entirely.** A held command was due inside a slow batch of a gateway's application (seed 770,331). `DownlinkWriter` has a small guard again.
- **The operator's initial gap after waiting for another holder** came from the robot's sequence numbers. It now needs `LeaseStatus::datagram_count`.
- **Guess: main's pause hides reordering on a new connection with heavy jitter.** Pausing for up to 50 ms changed no count (13 of 13). The cause is unknown. In the one history that I read,
  the losses were gaps of the robot's new leg in its first 100 ms. Main refuses long messages before a move with exempt channels, so its two connections may load the path less.
- **Guess: the 28 losses on distant legs come from the send queue's `is_relayed_stream`.** The patch applies it to all substreams, and switching it off changed no count. In the one history that I read,
  most were in the first second.

## What `reconcile` needs

This is from reading, and from the simulator's check of outcomes against the gateways' logs. `reconcile` itself was not run.

- **Commands: nothing.** They keep their session-wide number, and `CommandRange`, `PendingCommands` and `CommandRecorder` are written as before.
- **The robot's datagrams: nothing for one subscriber.** `RelayedRange` joins the transport positions of both legs, which are unchanged. With observers, only the holder's leg may settle a receipt or write that record.
- **Lost:** the (epoch, sequence) that an operator's application sees is no longer the robot's. To join a recording with the robot's log, both ends must log ranges of (stream, substream, index).
- A gateway application's datagram can get a higher number at the robot than its outcome names, after commands of the old connection or a stream's gap have used numbers.

## From the trial to the product

All figures are in virtual time. "Before" is the trial's behaviour.

| Change | Why | Result |
| --- | --- | --- |
| The robot's header is a flag of the transport, and the datagram stays on its channel | On channel 255, the core's holds, meters and priorities did not see the channel | With the receiver's new loss timer, the four seeds of the known issue with jitter passed. One fails again by chance: 16 losses in 30 seeds, against 10 |
| A stream lasts for the robot's process, and a status gives each substream's next index | Observers join at any time | A subscriber's gaps start with its first status |
| The robot keeps its connection's numbers, and the gateway pads | A model that recorded histories found that the trial shifted every number after a move, also without an operator, so `reconcile` denied a datagram that was read | Exact without a takeover. With one, shifted for about a round trip after a gap or a move |
| The old gateway announces `Phase::relaying` | An exempt datagram waited for the old connection's `Reset`, or until 10 ms before its deadline | Beside 74 kB messages at 50 ms RTT, with a lifetime of 1 s, the longest latency is 40 ms instead of 518 |
| All commands stay on the old link while a message is there | The old gateway filled the robot's link with the message, and the new one added the commands | Seed 1,008,320, 20 seeds: 16 lost per run before, 5.6 after, 5 with barriers. The sum over 206 random restarts does not change |
| No move while a long batch of a mixed uplink channel crosses the operator's leg | Shorter datagrams could not wait for it | 18 messages lost in 61 moves before, 0 after |
| The gateway does not collect a batch that has under 25 ms to spare | Store and forward added a frame's transmission time | Distant legs beside messages, 10 seeds: 52 lost before, 3 after. Seed 3,001,700: 361 and 42 |
| One assembler, which may split a long batch | The receiver now holds a batch until its end | 110 fewer lines |
| A responsive gateway and a sparse robot never cause an early switch to the standby | Two lost statuses looked like a failover | 15% uplink loss, 10 seeds: commands were lost in 8 before, and in 0 after |
| `DepartureGate` waits for a message's last packet, and remembers slow sizes | It judged a queue by the link's rate, but a window kept the last two fragments for a round trip | Seeds 1,007,516 and 1,008,104 pass |

The receiver still holds a batch until its end. Delivering its start at once would let a sparse datagram of the same priority interrupt it whenever the gateway has split it,
and a whole frame is complete at the same time either way. Its work is bounded: a scan ends after 1,024 datagrams, all waits end at 16 MiB, and a stream has at most 65,280 substreams.

### What failed

- **A move that waits for the message's outcome** caused 18 unplanned resets in 4 seeds. Outcomes lag by a group commit, so the next message had started, and the drain ran out. The wait is now the message's size at the operator's rate.
- **Gaps that use only free numbers**, as before streams, need no padding. But a gap then comes after the next command, and has no exact count.
- **A threshold of two packets** for the end of a long queue left seed 1,007,516 failing: exactly those two waited.

### What remains

[move-losses.md](move-losses.md) has the searches of 10,000 seeds, and the causes that were fixed since.

If the last command through the old gateway was lost, those through the new one waited until 10 ms before their deadline: a gap of 140 to 158 ms in 4 of 180 moves at 2% loss, as a model that
simulated zones found. The wait now ends with `Handover::switch_downlink`, after which the old connection delivers nothing, so no slow predecessor is given up. With 40 driven robots and 5% loss
before the drained gateway, 4 of 7 seeds had a gap of 130 ms, and now the longest is 60 ms.

**Bursts remain.** With an outage of the operator's leg for 20 ms in every 110, the longest gap is 89 to 296 ms in 6 seeds, the same before and after. Presumably the request that ends the old
gateway's downlink is lost with the command, and the next one follows 100 ms later. That is not traced, and does not explain a gap above one lifetime. Repeating the request sooner is not tried.

A gateway's crash costs 40 driven robots the same as before, in 4 seeds: the longest gap of commands is 124 to 126 ms against 119 to 129, and that of video 143 to 149 against 143 to 148.

A late outcome and a slowly returning lease, two more rows of release 0.4.0, were fixed before this work: see
[bugs/N-expired-batch-waits-behind-sparse-ones.md](bugs/N-expired-batch-waits-behind-sparse-ones.md) and [bugs/A18-first-datagram-after-outage-waits.md](bugs/A18-first-datagram-after-outage-waits.md).

**The goal of no growth is missed:** `src/takeover` has 6,942 lines, against 6,489 in release 0.4.0. Streams removed 1,000. Observers, parked requests, the daemon for many robots, link reports and about 350 lines of grants added more.
`relay` and `operator` are 379 lines smaller than they were. `stream` (545) is new, and `lease` and the shared files grew by 287. A search for runs of three equal or like lines found only constants and declarations.
One phase in place of `LeaseClient`'s six predicates saved 3 lines, and was dropped. By reading, all other simplifications together would save under 250: one receiver for an observer's two streams (60), and lease messages that sort first
in place of a supervisor's repeated request (35), are the largest. Neither was built.

**Tests that streams changed.** They delete those of deleted mechanisms: `successor_queue_test`, `deferred_batch_test`, `RelayReceiverTest`, `DeferredMessageTest`, and the `RelayTest`s of barriers,
`RelayedGap`, withheld requests, placeholders and deferral. `stream_test.cpp` (12 tests) replaces their claims about order and gaps. **No unit test replaces the epoch cases of `RelayReceiverTest`**, which are now in
`TakeoverClient::follow_robot`; a delayed datagram from before a robot's restart is now excluded by its `StreamId`. `ForwardsAllOrNothingOfInterruptedBatchWhenLinkFills`, `DropsLowestPriorityOnFullLinkAndTellsRobot` and
`KeepsOnlyLatestBatchForFullOperatorLink` asserted the wait for `Writable`: the first is deleted, and the others now assert the drop. `DropsRestOfInterruptedBatchWithItsFirstPart` splits its batch with a gap.
`GapDoesNotStandForCommandThatIsSentAfterIt` expects one gap instead of two, because a lost control message is no longer one. Two `LeaseTest`s of the ledger are deleted or take the settled count.
