# Read datagrams were unknown beside discarded packets or a qdisc

## Found by

A model that compared the channels with release 0.3.0.

## Symptom

Beside unjoined multicast or a discarded flood, some read datagrams were `unknown`. With a qdisc that delays the loopback device, all but 3 of 2,400 were.

## Cause

The counters name no socket, and only a checked send had the proof by a grown queue. A qdisc returns the frame after the send call. If it does so within a
later call, that frame was taken for the later datagram's, which could still be lost or late.

## Fix

Up to 2,500 more sends per second have lookups before and after them anyway, which now give the proof by a grown queue. A frame counts only if no earlier
one of the last second is missing.

## What stays open

- A datagram that was not seen in the queue, because its reader was faster or the kernel has no `udp_diag`, has only the counters. They are the same
  if it was discarded while another packet arrived, so it must stay `unknown`. IPv4 has no counter for unjoined multicast.
- Behind a qdisc, a datagram arrives outside the send call, where no [check for a diversion](A2-sends-without-check.md) can surround it. Matching late frames
  to their sends would not replace that check, and waiting for each would stop the worker. Neither was built.

## Test

`SharedBufferTest.QueuedDatagramsBesideUnjoinedMulticastAreDelivered` (304 of 500 before) and `UdpChannelTest.FrameOfEarlierSendConfirmsNothing`.
The tests of this issue in `tests/known_issues/test_channel_issues.py` are expected to fail.
