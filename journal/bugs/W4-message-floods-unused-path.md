# W4: after a move, a message floods a path whose rate was a guess

## Found by

The operator search, seed 4000140.

## Symptom

With legs that leave about 20 ms, a long message or the commands beside it were lost about 1 s after a move: in 32 of 200 runs of that scenario,
and in none without its drains.

## Cause

With little slack, the train that measures a link has three packets of 400 bytes. Under 2 ms of jitter it took 5.6 Mbit/s for 15 to 24, and the link
counted as measured. The old connection never sent a message on that path. The new one did, at the assumed rate for a whole round trip, which built a queue of over 100 ms.

## Fix

While short-lived datagrams have under 40 ms of slack, a large batch joins a link only if its backlog would fit that slack even at the least rate that
the measurements allow. The first packets then measure the link.

1 of the 200 runs still loses one command. In 526 moves with random links and messages from the operator, none is lost.

With messages from the robot and such legs, the gateway refuses a few relayed datagrams with or without a move: 54 in 150 runs with 526 moves, and 40 without drains.
On other seeds it was 50 and 26. In the three traced cases, the operator was 2 to 6 ms farther from the new gateway. That stays open, in `OpenRelayIssueTest`.

## Test

`PlannedMoveTest.MessageDoesNotFloodPathThatOldConnectionNeverUsed`, `SearchSeedTest.RateThatJitterHasDistortedLosesNothingAfterMove`

## Cost

With under 40 ms of slack, the first message on a link starts at a lower rate.
