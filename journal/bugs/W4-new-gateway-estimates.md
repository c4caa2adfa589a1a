# W4: datagrams with little time left are lost just after a planned move

## Found by

The operator search: 18 of the seeds 20,000,000 to 20,019,999 failed with `planned_move_loss`.

## Symptom

If the round trips left less than about 30 ms of the lifetime, a few accepted datagrams were refused by the new gateway, or arrived late, in the second after a move.

## Cause and fix

A trace of every offer with its path estimates showed five causes.

| Cause | Seeds | Fix |
| --- | --- | --- |
| A new standby had one sample of its delay and of its peer's clock, taken behind a message of the old connection. Its base delay was up to 28 ms too long | 1800, 910160 | The robot probes the standby every 20 ms during the preparation |
| The first leg's wait for a path confirmation used time that the second leg needed | 2044, 91000032 | The hold leaves the relay delay and 15 ms |
| One refusal started 28 ms of padding, which made the next datagrams late | 20008840, 20009924 | A train takes at most half of the least slack |
| The operator's connection to the new gateway had carried only lease messages. Three padded packets overestimated its rate by up to a third, so the first long message built a queue | 911380, 20009840 | Both directions inherit from the connection to the old gateway, which sends its summaries once per second |
| The shortest lifetime, inherited from a nearer gateway, was below the new base delay. That was taken to mean that short datagrams use another path, so a message queued 10 ms instead of 2 | 7300588, 20001708 | It means that only if another path is fast enough |

The first three together took the failures in the first 10,000 of those seeds from 9 to 7. The fourth exposed the fifth (9 in 20,000), and with all five, 1 in 20,000 fails.
In that one, 20011852, a message's last fragments are 1 ms late on one of two paths, 1.6 s after the move.

Of 3,000 new seeds from 41,000,000, one fails: in 41001964 the gateway's estimate of a 30 Mbit/s link falls to 1.8 under an even stream with jitter, and
it refuses a command. That also happens without a move, and in 4 of 215 rolling restarts with 5 to 28 ms of jitter. It was [fixed later](N-jitter-collapses-link-rate.md).

Measuring all of an operator's connections in advance was rejected: twelve trains would share its link, and a train is as imprecise as above.
Asking the old gateway for its summaries at the move would cost a round trip, in which the first message can start.

## Test

`PlannedMoveTest.NewGatewayRelaysDatagramsWithLittleTimeLeft`, and the seeds in `SearchSeedTest`.

## Cost

About 10 probes per path and move, and one control message per second on each connection of an operator. A driven robot whose two legs leave
under 23 ms waits less than 8 ms for a confirmation, and so can lose more when a path dies.
