# A promise check whose verdict does not depend on the host

## Problem

CI's `check_promises` failed by chance in two ways. With all processes frozen for 200 ms every 2 s, or for 1,200 ms every 4 s,
six of seven runs had 3 to 53 violations of `log_is_complete`. Two of three runs that applied the mutations were also invalid,
because their random records did not exercise one.

## The cause of `log_is_complete`

A build that printed why it logged nothing explained all 66 violations of two runs.

| Cause | Datagrams |
| --- | --- |
| The UDP channel's proof of a read still waited for a listing of sockets at its timeout of 1.25 s | 64 |
| The deadline passed during the send call | 2 |

So the product had lost a fact, and receipts removed that cause. The rule had also modelled the proof, with five constants and the
kernel's run queue delay, which shows neither a freeze nor a hypervisor's steal time.

## Decisions

| Verdict | Was | Is | Rejected |
| --- | --- | --- | --- |
| A check can fail | A mutation of each run's records | A mutation of a fixed history, which a test builds in under 1 s | A reduced recording: it is opaque, and each new rule needs another |
| A read is logged | Excused by measured delays | Excused only if the receipt, or the thread's next send call, is later than a lower bound on the deadline. A timing check limits the share | A stall detector: it cannot see the pause of one core |
| Tail gaps | Within 6 s | The idle phase lasts until they are reported, for up to 120 s. The 6 s are a timing check | |
| A relayed loss has a notice | Within 3 s | Within 3 s, or 15 intervals of 100 ms in which the receiver got something | Any later notice: nearly every loss has one |
| The payload of a relayed packet | The relay read it by the deadline | Its deadline follows the offers of earlier sequence numbers | Kernel timestamps: the sender can pause too |
| The exempt channel is open | In the first 20 s | At any time during a renewed lease | |
| Operators have rows | Some row exists | Each unknown command of a process that exited in order has one | |

Without the mutations, a run without deliveries or with a changed packet layout would pass. `progress` and `delivered_was_transmitted` prevent that.

## Findings

A model that wrote none of the receipts added the three kinds of UDP application, of which one claims late reads and damages tokens.

| Finding | State |
| --- | --- |
| A receipt 10 ms after the deadline gave `delivered`. The daemon had been preempted between its clock sample and the receive call | Fixed |
| Under `mpdgram exec`, datagrams that expired in a pause of over 1.4 s had no gap notice | Fixed |
| Such a notice can follow its connection's reset, which was already in the socket | Documented |

The checker was wrong twice: it took the parts of a gateway list for datagrams, and expected `delivered` instead of `received` from a sender
that had crashed before it logged the connection.
