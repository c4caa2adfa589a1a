# Closed ports slowed the samples of `/proc/net/udp`

## Found by

A model that reviewed the UDP channels.

## Symptom

Without `udp_diag`, the sample interval grew with every port that a channel had ever looked up, by 60 µs per socket of the host.
A channel without `forward` looks up each new source port of its application. By that formula, 1,000 ports and 10 sockets give 0.6 s,
and the stall timeout is at least twice the interval. No outcome was wrong, but a stalled application was detected late.

## Cause

The interval bounds the cost of sampling all observed ports, and a port stayed observed after its socket had closed.

## Fix

Only observed ports that have a socket count. Forgetting a closed port instead would make each of its lookups read the table.

## Test

`SocketTableTest.SampleIntervalCountsOnlyPortsThatStillHaveSockets`
