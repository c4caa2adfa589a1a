# The emulator's NAT made a new mapping for each packet of a port change

## Found by

A model that fixed the sender, in a run on a throttled link.

## Symptom

Through the emulator, each source-port change cost about half a second of commands. The simulator and release 0.3.0 lost none.

## Cause

A robot now sends from its old and its new port until the new one is answered. The emulator took every change of the source for
a new socket, so the gateway saw up to 30 source ports, and its challenges went to discarded mappings. A real NAT keeps both.

## Fix

A packet from the previous mapping's socket uses that mapping, whichever gateway it is for.

## Test

`EmulatorTest.TwoSocketsThatSendInTurnKeepTheirSourcePorts`.

## Cost

None.
