# An ICMP error made a socket's backlog appear fresh

## Found by

A model that tested the connectors.

## Symptom

After a pause of the daemon, a robot got commands that were 0.99 s old, with an `age_bound` of 0.05 s.

## Cause

An ICMP error ends `recvmmsg` early. The short batch was taken for an empty socket, and no packet can be older than the
last time at which its socket was empty.

## Fix

On a socket that queues errors, a short batch counts only if a poll then finds nothing.

## Test

`UdpSocketTest.IcmpErrorDuringReceiveCallKeepsAgeOfBacklog`.

## Cost

One more system call per short batch on such a socket.
