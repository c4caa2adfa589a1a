# A UDP channel lost or delayed traffic that its application could read

Models that tested the clients found these.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After one pause of an application that reads every 100 ms, robots lost up to 60% for seconds | A long wait counted as lag, so the pause's misses started a window, and each receipt renewed it | Lag is the age of the oldest datagram that a receipt leaves unanswered. An interval reader leaves none | `PauseOfIntervalReaderLimitsNoRobotAfterwards` |
| With 0.8 ms of work per datagram, that loss still lasted, at 15% with receipts and 60% without | Its catching up starts a window, and each refusal during its sleep renewed that | Only a refusal within 10 ms of a prompt read renews it | `BusyIntervalReaderTest.WindowEndsAfterPause` |
| Receipts with tokens in any order cost a fifth of the traffic | A datagram counted as lost as soon as a later one was answered | It counts after a timeout of 1 ms, which grows to twice the reordering that was seen, up to 20 ms | `ReorderedReceiptsLimitNoRobot` |
| A gateway application's frame of over 92 datagrams arrived in part | Only a socket with `listen` had the large receive buffer | Every channel socket has it | `SocketWithoutListenAddressHoldsLargestFrame` |
| After an application's restart, old gap notices made datagrams late for 2 to 5 s | The notices' rate was limited per robot, not per socket | A flow with 4 or more waiting gaps sends them only while the socket holds under 80 kB | `GapNoticesOfAbsenceDelayNoDatagramAfterRestart` |

A fixed loss timeout of 20 ms was tried first. The window then reacted too late, and a flooding robot's share of another host's application fell
to 70,196 of the 85,000 that `FloodingRobotDoesNotDelayOthers` requires. One rate limit per socket was rejected by reasoning: the ordinary gaps of
thousands of robots would exceed it.

Such a busy reader can still be limited for the window's first 2 s: while it catches up, it looks like one that a robot floods, and a later start of the window
would prolong that flood. `PauseLimitsNoRobotAfterwards` is expected to fail.
