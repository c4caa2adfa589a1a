# A stall of a load generator extended its robots' deadlines

## Found by

The [run of the target fleet](../target-fleet.md), on machines that lost up to 59% of their processor time.

## Symptom

One relayed datagram took 152 ms, by clocks that agreed within 6 ms. The next slowest took 137.

## Cause

These are the steps of a relayed datagram's deadline in `mpdgram load`.

| Step | Can a stall extend the deadline? |
| --- | --- |
| The robot's bound on the gateway's clock, from the time at which it gets a packet | **Yes, in a generator** |
| The gateway's bound on the operator's clock | No: it reads its clock after the socket |
| `process_endpoint` at the gateway | No: it reads the clock before it takes the datagram |
| `BatchAssembler` | No: a batch gets its earliest deadline |
| `HostApplication::write_delivery` checks the deadline, and then reads the record's time | No: both are the generator's virtual time |

The last row was the first guess. Over 100 stalls of 140 ms before the generator's clock readings gave no delivery over 134 ms.

A generator's robots run in virtual time, and get each packet at its kernel timestamp. `SocketBridge` read its sockets with `ArrivalBias::earlier`, which dates a packet that arrives during a stall
to the start of the stall. A robot thus got timestamps of the gateway before they were taken, and its deadlines were late by up to the stall, until an acknowledgement refuted that.
The daemons and the library sample the peer's clock at the time of processing, and are not affected.

On one machine, a preloaded `recvmmsg` stalled the generator for 15 to 75 ms in 1 of 60 calls, and the gateway for 150 ms in 1 of 400. Each run had two driven robots with 25 ms of delay, and about 20,000 deliveries.

| Build | Late deliveries in three runs | Slowest, ms |
| --- | --- | --- |
| Before | 108, 6, 53 | 168, 181, 158 |
| After | 0, 0, 0 | 119, 119, 119 |

With 10 ms of delay, such stalls raised the slowest from 134 to between 144 and 148 ms. That this caused the one datagram of the fleet's run is likely, but not proven.

## Fix

The bridge uses `ArrivalBias::later`, like the endpoints' own sockets.

## Test

`SocketBridgeTest.PacketThatArrivesDuringStallIsNotBackdated`.
