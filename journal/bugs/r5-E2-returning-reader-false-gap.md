# A returning reader got a gap for everything that nobody had read

Found by a model that tested the takeover. A viewer that attached 10 s after the previous one had closed got a gap of 998 datagrams, and all three daemons turned `degraded`.

**Cause.** A substream kept its `gap_start` while its channel had no reader. The health also counted as lost what the robot had sent before a subscription reached it.

**Fix.** A channel without a reader ends its gaps, at the next status or datagram. The robot states from which index the holder has subscribed, and only later gaps are misses.
A new subscriber of over 64 substreams had a gap for the past of those that its first status did not list; their gaps now start at their own turn.

**Tests.** `ReturningReaderHasNoGapForUnreadDatagrams`, `DatagramsBeforeSubscriptionReachesSourceAreNoMisses` and `NewSubscriberOfManySubstreamsHasNoGapForTheirPast`.
The simulator's checker now fails an operator whose gaps count more than it has missed.
