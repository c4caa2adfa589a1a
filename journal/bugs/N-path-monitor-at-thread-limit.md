# A robot that learns a gateway at the thread limit exits, or never reaches it

## Found by

A model that tested resource limits.

## Symptom

A robot with only loopback addresses starts its path monitor when it learns another address. At the thread limit that threw an
exception, and after any other failure the gateway stayed without an address.

## Cause

`PathMonitor::start` did not catch `std::system_error`, and only a new gateway caused another attempt.

## Fix

It returns an error, and the robot tries again every 2 s.

## Test

`MembershipTest.ReachesGatewayWhoseNameWasLearnedAtThreadLimit`.

## Cost

None.
