# End-to-end streams in the relay: a trial

**Result: the design works in the simulator, and is not merged.** Commands survive a planned move beside long messages without barriers.
`src/takeover` shrinks from 6,701 to 5,700 lines. It is no faster in a crash, does not fix the video of a distant operator, and is
slightly worse on legs with heavy jitter or little slack. The code is [patches/end-to-end-streams.patch](patches/end-to-end-streams.patch), a
diff against **bd88c6d9**. With it every target compiles, but **no real daemon has run it**, and the robot daemon lacks a timer (step 1 below).

## The problem

The relay rebuilds order on each leg and in each epoch. The gateway sends all of a robot's channels in one order, so long messages need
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
| The same, with `slack < 45ms` in `Receiver::compute_wait_end` (not in the patch) | | 342 |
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

## Remaining work, in order

1. **Give the robot daemon a timer** for `LeaseServer::get_next_timeout`, as the operator has. Then run the process tests. Those that expect a planned `Reset` at the operator, or the robot's numbers there, must change.
2. **Move the robot's header into the transport**, as an option of the datagram. The trial sends a `RobotDatagram` on channel 255, so the core no longer sees the channel. By reading, that breaks four things for
   channels that the operator reads: `UplinkHold` does not order them across a move for the gateway's own applications (one scenario did not reproduce it); the departure gate never refuses them;
   `ServiceMeter` and `ReadTracker` do not attribute them; and a `high` one counts as `is_takeover_control`. The robot also copies each payload once more. CPU time was not measured.
3. **Exempt channels**, such as an emergency stop, can wait until 10 ms before their deadline in a move, and a held one's latency was not measured. Have the old gateway announce the end of its applications' datagrams separately from the end of its downlink.
4. **Explain the regressions:** heavy jitter, little slack, the 12 misses, and video at a modem's death. For the last, try delivering a batch's datagrams at once outside moves.
5. **Mixed lifetimes on an uplink channel** (71 of 73 moves). The robot cannot use its old connection after the move. Either it waits for the long batch's outcome before it moves, or it refuses the short ones meanwhile.
   Dropping them at the receiver would stall the channel whenever the message was really lost.
6. **Health.** A datagram that the robot's queue refuses after `send` has an index, so it is in a gap and also in a `DropReport`. `StreamCounts::unread` is never counted. With exempt channels, a lost command can
   have two gaps, and a lost control message has one. A lease that expires drops waiting commands into gaps, but a new grant drops them without one.
7. **Bounds.** `find_batch_end` and `get_next_timeout` are linear in the held datagrams. Progress lists at most 64 substreams, so the others get no tail gaps. A peer can create 65,536 substreams. Fuzz the receiver.
8. **Remove what is now dead:** `may_have_previous_downlink`, `is_preparing_move`, `may_have_exempt_channels` if the daemon allows, and `reader_version`. Rename `raised_epoch`. Merge `CommandTracker`'s deadlines with `StreamSender`'s.
9. **Observers.** The robot must number and send what any subscriber reads, also without a lease, so the stream should last for the process. A subscriber then needs its start indices from a status.
10. Run 10,000 new seeds, `check-targets`, the sanitizers and clang-tidy; none was run. Rewrite `docs/internals/takeover.md`, the operators' guide, the known issues and the dissector; the patch changes none.

**Tests that the patch changes, which need a second reader.** It deletes those of deleted mechanisms: `successor_queue_test`, `deferred_batch_test`, `RelayReceiverTest`, `DeferredMessageTest`, and the `RelayTest`s of barriers,
`RelayedGap`, withheld requests, placeholders and deferral. `stream_test.cpp` (12 tests) replaces their claims about order and gaps. **No unit test replaces the epoch cases of `RelayReceiverTest`**, which are now in
`TakeoverClient::follow_robot`; a delayed datagram from before a robot's restart is now excluded by its `StreamId`. `ForwardsAllOrNothingOfInterruptedBatchWhenLinkFills`, `DropsLowestPriorityOnFullLinkAndTellsRobot` and
`KeepsOnlyLatestBatchForFullOperatorLink` asserted the wait for `Writable`: the first is deleted, and the others now assert the drop. `DropsRestOfInterruptedBatchWithItsFirstPart` splits its batch with a gap.
`GapDoesNotStandForCommandThatIsSentAfterIt` expects one gap instead of two, because a lost control message is no longer one. Two `LeaseTest`s of the ledger are deleted or take the settled count.
