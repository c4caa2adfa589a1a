# An observation lost 500 ms when its daemon stopped driving the robot

## Found by

A model that tested the takeover.

## Symptom

After a lease of over 10 s, each switch or release lost about 50 of the released robot's datagrams, at 100 per second.

## Cause

The gateway left the holder out of the observers whose channels it names to the robot. The robot forgot them, and ended the relay headers with the lease, until the next request.

## Fix

`observed_channels` includes those of a holder that also observes.

## Test

`ObserverTest.RobotKeepsNumberingChannelsOfHolderThatObserves`.
