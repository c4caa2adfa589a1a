# One discarded datagram suspended a healthy client

## Found by

A model that tested the UDP channels and the local clients.

## Symptom

After one robot with a 2 s lifetime was revoked, a prompt client lost 48,000 datagrams of other robots.

## Cause

The client discarded that robot's datagram at the `Reset`. The worker settles claims in order, so it waited
for the deadline while the table filled.

## Fix

The client releases the claim of each datagram that it discards, and the worker settles a released claim at
once.

## Test

`ClientSessionTest.DatagramDiscardedAtResetDoesNotHoldItsClaim`.

## Cost

None.
