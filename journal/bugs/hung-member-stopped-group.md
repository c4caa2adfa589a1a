# A hung SO_REUSEPORT member stopped the others without udp_diag

## Found by

A model that tested the fixes of the UDP channels.

## Symptom

When one of three members stopped, the other two got nothing more from any of 12 robots.

## Cause

`/proc/net/udp` does not show which member a flow reaches, so the daemon observes the sum of their queues. That sum never drains, which is a stall.

## Fix

Leaving the hung member out of the sum was not built: its flows would fill its whole buffer with old commands. `StalledMemberFilter` instead lists the
sockets before and after one send of each flow. If the stalled members are unchanged, the flow passes the stall, and `ReceiverGroup` proves its reads from
the single queues. Otherwise it stays stopped. Another worker's send can spoil a trial, so that is repeated after 2 s, and then at doubling intervals.

The robots of healthy members now get 759 to 775 of 800 `delivered` instead of 99, and 788 with `udp_diag`. With three workers, one robot per run lost 2 s to a spoiled trial.

## Test

`EgressTrackerTest.HungMemberDoesNotStopDatagramsForOthers`.

## Cost

Two listings per trial, within a tenth of a worker's time, and one more old datagram in the hung socket. With RPS on the loopback device, a trial [takes longer](hung-member-stopped-group-with-rps.md).
