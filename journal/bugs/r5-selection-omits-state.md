# The UDP channels of a switching operator hid two facts

## Found by

A model that tested the clients.

## Symptom

A switch to an unreachable robot gave a UDP application `connected`, and no `unreachable`. And a client's share of the rate ignored what the UDP channels sent.

## Cause

Those channels have a `PeerId` of their own, which stands for the driven robot. `PortSet::select_peer` passed on only that robot's epoch, and the bytes were counted under the channels' `PeerId`.

## Fix

The selection includes the reachability, and the bytes count for the selected robot.

## Test

`SelectedPeerTest.SelectionOfUnreachableRobotSaysSo` and `SelectedPeerTest.SentBytesCountForSelectedRobot`.
