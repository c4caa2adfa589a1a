# A socket that is bound to a device confirmed nothing

## Found by

A model that tested the fix of A2.

## Symptom

An application with `SO_BINDTODEVICE` on the host's LAN address read every datagram, and all outcomes were `unknown`.

## Cause

The `sock_diag` lookup named the loopback interface. The kernel treats a host's own packet as arriving on the interface that has its destination address.

## Fix

After a failed lookup, a probe to the daemon's own socket on that address returns the interface in `IP_PKTINFO`, at most every 10 s. A list of the
interfaces would take the routing lock, which a stalled modem driver can hold.

## Test

`test_socket_on_a_device_confirms_what_it_reads`.

## Cost

None.
