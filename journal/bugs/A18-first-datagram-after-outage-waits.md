# The first datagram after an outage waited for its whole lifetime

## Found by

A model that reran the reproductions of the takeover.

## Symptom

After a robot's outage of 3.4 s, nobody held its lease for another 2.1 s in 9 of 208 trials. That outlasted the holder's reservation of 1 s,
so in 4 of them a waiting operator displaced the supervisor.

## Cause

The lease code was not at fault. A receiver waits for missing datagrams until a later one's deadline, unless it knows their paths or a Sender Progress
says that they have expired. A sender with refused offers counts as active, and sent progress only in probes. But the answer to a peer's probe can also end a
path's failure. The next progress then had the deadline of the new datagrams, which is 2 s away for the requests to a silent robot.

## Fix

While no path is usable, all feedback has the progress. The packet whose acknowledgement ends the outage has thus delivered it.

## Test

`OutcomeTest.FirstDatagramAfterOutageDoesNotWaitForExpiredOnes`. With real processes, the lease returned within 0.35 s in 144 of 144 trials.

## Cost

One more option in the feedback of an end that has no usable path and unreported datagrams.
