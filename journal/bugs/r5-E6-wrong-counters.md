# Three counters of a gateway named the wrong cause

## Found by

Models that tested the limits, the sender and a pilot deployment.

## Symptom

1. The status said that the kernel had dropped 17,696 packets, while the kernel had dropped none.
2. `replayed` rose by up to 26 under loss or overload, although nothing was replayed.
3. A gateway warned every second that it dropped the video that a driver received.

## Cause

1. `SocketTable` added the packets that an overloaded worker discards to the sockets' drops.
2. A robot whose path is silent tests a new port, and sends its packets without datagrams from both ports. The gateway took the second for a replay.
3. `PortSet` knew only the local readers.

## Fix

1. Discards are `rate_limited`, and a gateway reports them by themselves in its status, in `overload_discards_total` and in `Overloaded`. The load monitor's input is unchanged.
2. One duplicate of such a packet is not counted, if it is the first on the subflow's route, or a recent one from another port of that host. It is still dropped.
   In five runs of real daemons with 50 to 82% loss on one path, the counter fell from between 1 and 5 to 0.
3. The relay states whether an operator reads the channel. Such datagrams still count as arrivals for the miss ratio.

## Test

`StatusTest.OwnDiscardsAreNotTheKernels`, `test_discarding_gateway_is_overloaded`, `PacketValidationTest.CopyFromRobotsOtherPortIsNoReplayUntilItIsRepeated` and `test_channel_that_only_the_driver_reads_is_not_dropped`.
