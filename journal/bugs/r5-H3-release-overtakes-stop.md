# A release, a switch or a signal overtook an application's stop

## Found by

A model that tested the takeover.

## Symptom

A UDP application wrote a stop, and at once released the robot, switched or sent `SIGINT`. In 8 to 10 tries of 10, the stop was refused as `not_lease_holder`.
After a switch, the refusal named the new robot.

## Cause

A daemon has many inputs: each UDP socket, each client's socket, and the signal. It handled them in the order in which they were ready, and
`BurstAssembler` held a datagram for 0.5 ms more. So one client's release could also overtake another client's send, and the same held for the last
datagram before a robot's or a gateway's shutdown.

A refusal took the channel's name at the time of its notice. Sums wait for 10 ms, a full socket merged those of two robots, and a refusal that followed the switch
did not reach the UDP channels at all.

## Fix

Each change of the lease, and each daemon's shutdown, starts with `PortSet::offer_pending_input`. It empties every socket, within a bound that only a flood reaches, and offers every burst.
Changes of the lease that it reads meanwhile keep their order. A refusal carries its robot's name from the moment that it is counted.

## Test

`test_end_of_takeover_follows_what_a_udp_application_has_written`, `IngressTest.PendingInputIncludesHeldBurstAndWholeSocket`,
`SelectedPeerTest.RefusalAfterSwitchNamesRobotOfItsDatagram` and `ChosenRobotsTest.LeaseChangesFollowEarlierSendsOfOtherClientAndKeepTheirOrder`.
