# O2: a robot abandons a port or address that works

## Found by

A model that tested deployment on Linux networking.

## Symptom

A robot stayed offline after a source-port change behind a full NAT, after a gap beside another path's address, or when
only an advertised address worked. With a false system resolver, it could not move to a learned gateway.

## Cause

Only the newest socket sent. The responsive paths' addresses replaced those of a silent path. Advertised addresses were
never saved. Names were resolved over a path only while that was silent.

## Fix

The previous port sends the datagrams until the new one has received a packet, and takes over again if only it is answered.
The new port is tested with the packets that have no datagram, and with one datagram per 100 ms. A first version sent every
packet from both ports, which is a duplication: `no_retransmission` of the promise check failed with about 800 violations.
Verified addresses are kept per path, two each, advertised ones included. A new name is resolved once over each working
path, and again while a drain finds no gateway.

## Test

In `tests/e2e/test_path_recovery.py`: `test_path_returns_to_its_port_if_new_flows_are_refused`,
`test_throttled_path_changes_its_port_without_repeating_datagrams`,
`test_silent_path_keeps_its_verified_address`, `test_handshake_tries_advertised_address_that_has_worked` and
`test_move_does_not_depend_on_system_resolver`.

## Cost

Probes are sent from two ports for one round trip of a port change. A change that fails loses up to ten datagrams. Each path makes one lookup
per new name.
