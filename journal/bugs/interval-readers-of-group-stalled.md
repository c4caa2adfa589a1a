# Members that read at intervals lost datagrams without udp_diag

## Found by

A model that tested the fixes of the UDP channels.

## Symptom

Three `SO_REUSEPORT` members that read every 0.5 s lost a fifth of their datagrams as `application_stalled`, and over half at 0.9 s.

## Cause

Without `udp_diag`, the daemon observes the sum of the queues. It learns an interval only from reads that leave no backlog, and one member's read
always leaves that of the others. For the same reason the group seemed overloaded, so its busier robots got a window.

## Fix

`ReceiverGroup` learns each member's stall timeout from the listings. The sum is allowed the longest one, and a member counts as hung only after its own.
With that alone, 0.5 s lost nothing, but 0.9 s still lost 845 of 1,800 to the windows. So the sum also has no lag while a member reads at intervals and
every member's latest read has drained its queue.

Six runs with intervals up to 1 s, unequal intervals, three workers or a busy robot then lost nothing after the first 3 s. The proof of a read is the same.

## Test

`IntervalGroupTest.MembersLoseNothingAfterTwoIntervalsUntilTheyHang` and `ReceiverGroupTest.RarePausesOfMemberAreNoReadInterval`.

## Cost

If all members hang at once, a prompt one can get datagrams for the timeout of the slowest.
