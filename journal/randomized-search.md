# The checker and the randomized search

## Problem

Fixed scenarios have one fault at a time, and all thirteen passed the safety checks as soon as
the core linked. That is either a correct transport or a weak check, and we had to know which.

## Does the search find bugs?

Unit tests make each count fire on a faulty history. To test the whole chain, six faults were put into
a copy of the transport, one at a time, and seeds 1 to 1,000 were searched (about 26 s of CPU).

| Injected fault | Scenarios that failed | Count |
| --- | --- | --- |
| The receiver's deadline is 0.5 ms too late | 3 | `late` |
| Deliveries are reported before their commit completes | 4 | `outcome_contradiction` |
| Queued datagrams get no outcome at a reset | 21 | `missing_outcome` |
| A closing connection keeps delivering | 27 | `out_of_order` |
| The sender's progress is ignored | 117 | `unreported_gap` |
| A stateless reset raises no event | 238 | `silent_reset` |

The generator makes one direction of some paths as short as 0.1 ms, because the age bound is too high
by the reverse delay, which hides small errors. The two rarest faults show that a few hundred seeds
are a smoke test, and that a change to deadlines or logs needs thousands.

## Capacity

The search never offered more than the links carry for long, and had no criterion for it, so release 0.2.0 passed it although
43% of its transmitted datagrams were late at 1.2 times the capacity. Every eighth seed now has overload, large batches or
policers. Only whole batches count as goodput, so neither truncating frames nor refusing everything passes.

| Sender | Overload, of 18 | Large batches, of 23 | Policers, of 19 |
| --- | --- | --- | --- |
| 449e8c0 | 6 fail | 7 fail | 16 fail |
| The first path model, before it was merged | 0 | 0 | 16 |

The policer cases differed from those that the model had been tuned on: one path, and loads of up to 2.5 times the policed rate.

## What it found

| Finding | Rate | State |
| --- | --- | --- |
| One handshake opened a session twice, with the same keys: nonce reuse, and a log that called delivered datagrams a gap | 3 in 10,000 | Fixed |
| With the first loss-based rate limiter, the rate recovered by about 2% a second after a short loss episode | about 1 in 1,000 | Fixed |
| Without a reorder buffer, the default scheduler split traffic over unequal paths, and 45% was on time | Seed 563 | Improved: 97.5% on two healthy carriers |
| After 4 s at 0.1 Mbit/s, round-robin with CCID 2 still refused 16% as `paths_too_slow` 13 s later | 1 in 20,000 | Fixed |
| At 84% loss after a NAT rebinding, a robot got no feedback for 10 s but did not time out, so 7 tail losses had neither a gap nor a reset | 1 in 20,000 | Open; see below |

Three of these are not violations. They were found because 40% of the scenarios end their faults early
and must then deliver 99%, which was cheap to add.

## Where the checker was wrong

The first version owed every reset within 5 s of the peer's end, and every tail gap at the end of the
run. The search produced histories in which no transport could comply:

| Case | Change |
| --- | --- |
| A slow queue or a replay delivered a dead peer's packets for up to 3 s more (3 in 1,000) | The 5 s start at the last such arrival |
| The sender reset during the final 5 s, and the receiver's timeout was still running (2 in 10,000) | No tail gap is owed after a reset at either end |
| A queue held packets for longer than the drain, or replays postponed the timeout of a permanent outage (about 1 in 10,000 each) | No tail gap is owed, given records of those packets |
| The receiver was paused during the drain (1 in 20,000) | No tail gap is owed |

We rejected a longer fixed limit, which would loosen every scenario, and a limit computed from the link
parameters, which is unbounded for a trace that stalls. Each exception instead needs a record in the
history, and has a test.

## Result

At commit 3e90819, `mpdgram search --count 20000` has no failure. Those are the seeds that the fixes
and the exceptions above came from. On new ones, `--seed 1000000 --count 10000`, two scenarios have an
`unreported_gap`: 1000614 (47% corruption and a NAT timeout of 0.1 s) and 1003793 (55% loss and a
saturated backhaul). They resemble the open finding, whose own seed 19484 now passes although nothing
was changed to address it. The suspected cause is that packets of path management refresh the
connection timeout while no feedback gets through, so the application gets neither a gap nor a reset.
