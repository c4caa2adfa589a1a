# Messages that just fitted a slow link lost their last fragment

## Found by

A model that tested the changes of the sender.

## Symptom

Without a fault, 30 to 95% of the messages were accepted, partly sent and lost, even beside an idle standby. 0.3.0 delivered far more.

## Cause

Since the [smaller queue budgets](C7-own-queue-hidden-on-slow-link.md), more control passes a message. That exposed two mistakes. The last fragment was dropped
if a full packet would have been late, however small it was. And only admission could ask for a standby.

The exemption of messages from the waits for control never applied: it tested for a `max_payload_size` above the value at which that is capped.

## Fix

The last packet is judged by its own size, and the rest of a batch tries a standby before it is dropped. Omitting the extra idle periods
up to 300 ms was [reverted](N-standby-and-idle-period-regressions.md). The exemption is deleted. Simulated, 8 seeds, percent of the messages of the testing model's cases:

| Build | 100000 | 200775 | 200937 | 201457 | 300107 |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 94.6 | 99.7 | 98.8 | 67.5 | 91.9 |
| Before | 8.9 | 86.2 | 67.6 | 7.3 | 65.6 |
| The packet's own size | 98.8 | 100 | 92.5 | 14.7 | 85.9 |
| And no extra idle periods | 98.8 | 100 | 92.5 | 14.7 | 90.3 |
| **And the standby** | 98.8 | 100 | 98.5 | 88.4 | 96.9 |

In 600 random cases with two lifetimes, none lost 2 points of control or 5 of the other flow.

## Open

Control with 10 ms of slack has 82% beside 25 kB messages. 0.3.0 had 97%, and lost 71% of the messages. An exemption that applies was tried.
For all batches up to 300 ms, that case has 98%, but control loses over 2 points in 38 of the 600 cases and gains in 2. For messages only, it loses in 17 and gains in 1.

## Test

`FaultlessPathTest.SmallLastFragmentIsSentIfFullOneWouldBeLate` and `StandbyTakesRestOfMessageThatControlHasDelayed`.
`OpenSenderIssueTest.ControlWithLittleSlackIsOnTimeBesideMessages` is expected to fail.

## Cost

A standby is usable for 4 s after each such rest.
