# A second event during a planned move reordered the uplink

## Found by

A model that checked recorded histories.

## Symptom

While the robot held its uplink for a slow client of the old gateway, the new gateway failed or the robot got `SIGTERM`. Then 20 to 56 datagrams were read after their successors.

## Cause

The hold was part of the state of one move. Everything that ended that move ended the hold: the end of either session, the next activation, and the robot's close.

## Fix

`UplinkHold` has one entry per connection that a planned move has left, and only the gateway's report or the datagrams' deadlines remove it. That includes an old gateway that
has restarted or closed the connection, because its clients still read what they have got. A closing robot refuses the held batches. Waiting for their release instead would
add up to 2 s to an exit, and a state in which the robot is closed but still sends.

A robot that is killed cannot pass the hold to its next process.

## Test

`UplinkHoldTest`.

## Cost

In the failover that interrupts a hold, the channels that are already released do not wait for the next connection, and lose what they send to the failed gateway.
