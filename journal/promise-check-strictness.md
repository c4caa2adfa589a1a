# Restoring the promise check's strictness

## Problem

[End-to-end streams](promise-check-takeovers.md) gave a driven robot's applications numbers of their own, and put a header of varying size into relayed packets. The promise
check lost rules with both assumptions. A model that wrote neither the streams nor those changes read every difference from ea38c199.

## Which packet carried a delivery?

| Option | Result |
| --- | --- |
| The sender's outcome names it | UDP senders get none. It placed 1,203 of 14,153 and 2,539 of 20,416 deliveries at drivable robots in two runs |
| Decrypt the packets | Not built: session keys are ephemeral, and the product exports none |
| Choose sizes that identify payloads | Not built: it changes the workload |
| Model the header's exact size | Not built: every new field would break the check |
| **List all packets that can have carried it, and conclude only from a single one** | 14,122 and 20,364 of the same deliveries |

A packet's channel, lifetime and size are readable, and it passes a relay between the offer and the delivery. The order within a channel removes most remaining candidates.
The tolerance for the header is now larger, 32 and 64 bytes, but it no longer excuses anything: before, any offer of a similar size could make a resolution true, and now a second
candidate only makes a delivery ambiguous. That is 0.1 to 0.3% of them. For those, the rules hold for the set of candidates, and a timing check limits their share to 1%.

## Every changed rule

`tests/promise_check/test_takeover_checks.py` changes one record for each row. All of its 11 cases fail with the rules of bf7cf5fe.

| Rule | What was lost | Now |
| --- | --- | --- |
| `log_is_accurate`, `log_is_complete`, `reconcile`, `delivered_was_read_in_time`, `forwarded_was_sent_in_time`, `plain_socket_is_never_delivered`, `delivered_was_transmitted` | A driven robot's downlink from UDP senders | Restored through the packets. `downlink_log_is_accurate` also finds a logged read without a delivery, which ea38c199 did not |
| `acknowledged_was_received` | Any lower number passed | Equality with the application's number contradicts the operators' guide. The outcome must equal the packet's number. `renumbering_is_minimal` allows the application only that or the first unused one, and `renumbering_duration_s` limits how long |
| `reconciled_relayed_datagrams` | 20 bytes of tolerance | Exact by the gateway's delivery or the packet. Of 145 falsified resolutions it finds 145, and found 143 |
| `lease_is_exclusive` | Times were those of offers | Restored for a UDP application, the only kind that ea38c199 had. A client's read can be a lifetime later than the grant, so the offer is the only bound there |
| `operator_event_order` | A planned reset needed no open successor | Stricter than both: an operator's epoch outlasts planned moves, so no reset is planned, and no two connections overlap |
| `unplanned_resets_in_rolling_restart` | Long-lived operators | They count unless a call, a competitor, a pause or an overloaded link explains the reset |
| `no_duplicate` | Two drivers could get one datagram | Restored. Only an observer may get another copy |
| `relayed_losses_have_gaps` | A notice could come at any time | The time limit is restored, beside the count |
| `sender_and_recipient` | A robot's client could name any sender | Restored, except for commands |

Equally strict as before: `preemption_is_final`, `one_reset`, `no_crash`, `gaps_are_complete`, `tail_gaps`, `progress` and `takeover_misses_in_rolling_restart`.
`batches_are_contiguous`, which was a patch, is merged.

## What went wrong

- The first `downlink_log_is_accurate` took a gateway's padding for commands, because it has the default lifetime.
- A gateway's datagram was renumbered 329 ms after the latest gap. A datagram that passes a held batch of commands is a third cause, which the guide did not name.
- The observer with 150 kbit/s was reset by a planned move in one run of three: it got no status for 7 s. The timing rule excuses an overloaded link.
- A client that was killed between a datagram and the event with the gap before it would have caused a false alarm. It now reads its events first.
