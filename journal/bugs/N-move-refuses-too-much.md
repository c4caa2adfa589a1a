# A distant robot's move refuses more than it must

## Found by

A model that ran the reproductions of earlier releases.

## Symptom

A drain from a gateway at 120 ms RTT to one at 20 ms delivered 595 of 600 datagrams of a UDP channel. Release 0.3.0, which had no proof of the order, delivered all.

## Cause

The robot expected the old gateway's report 17 ms too late, because an unmeasured link's prediction takes all bytes in flight for a backlog. With synchronized clocks it
expected the report after half a round trip, and reserved a whole one for the transit.

## Fix

The prediction leaves out the steady stream and includes the reverse delay. The transit is the new connection's age bound, for which the move awaits the answer to one probe.
At 120 ms RTT and 1,000 datagrams per second, a move refuses for 108 ms instead of 120.

That drain still refuses 3 to 6 datagrams. Its report arrived after 133 ms, of which the gateway needed 12 to see that its application had read the last datagram, and the transit adds
20 ms to the age bound. So the first datagram cannot be both in provable order and on time. The 13 ms of margins for timers explain the others. They were kept, since a
datagram that is admitted and then misses is a loss.

A fault history also had one control datagram refused at 24 ms RTT. The report was overdue, so held frames seemed late, and whatever would pass them was refused. A single packet is
now refused only if that saves such a frame.

## Test

`PlannedMoveTest.RefusesOnlyWhatCannotWaitForReportOfOldGateway`, `HoldAdmissionTest`

## Cost

A move to a more distant gateway starts later by the difference of the round trips.

## Still open

The seeds 52001796 and 52001496 of the operator search report a needless refusal about 1 s after a move. The hold has ended by then. The sender's admission refuses a batch that directly follows a long message,
on a path whose round trip leaves it little time. Without their drains, the same scenarios have as many such refusals: 4 batches in the first, and 9 datagrams of that flow in the second.
The checker attributes one to the move if the flow has no other miss nearby. No change of the move can remove them, and the admission was left as it is.
