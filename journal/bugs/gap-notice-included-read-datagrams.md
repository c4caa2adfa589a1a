# A gap notice included datagrams that were read

## Found by

The model that made overflows produce gap notices, as a limit of that fix.

## Symptom

Without `udp_diag` and above 2,000 datagrams per second, the notice after an overflow also named datagrams that the application got: 12 to 40 of a burst of 200.

## Cause

Only a checked send had readings of UDP's `InErrors`. Every other datagram of a sample with drops counted as possibly dropped.

## Fix

Every send of a channel with a header to a socket that can overflow is followed by one reading. The previous reading is its start.

The counter names neither a socket nor a sender. If another process or worker overflows the socket between two readings, the daemon cannot tell
whose datagram was dropped: either order leaves the same queue and the same counts. It then reports the gap, because a loss without one is worse.

## Test

`FullSocketTest.GapNoticeIsExactAboveRateOfCheckedSends`. `WithoutUdpDiagTest.GapNoticeIsExactIfAnotherSenderOverflowsSocketDuringSend` is expected to fail.

## Cost

26 us per datagram on a host with 32 cores, for such channels only. At 6,000 per second without `udp_diag`, a gateway took 3.6 s of CPU time instead of 2.8 s (one run).
