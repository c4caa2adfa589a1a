# A gateway's memory rose from 42 to 52 MiB in a soak

## Found by

A model that tested the daemons, in a run of 285 s.

## Result

The rise repeats, and slows down. No leak was found. Two gateways of four workers ran under churn of connections, clients and leases, with messages of up to 256 KiB.
Each 40-minute run had over 20,000 clients, 1,800 reloads and 1,100 exits of other daemons. The numbers of descriptors and threads stayed level.

| MiB of the two gateways | 5 min | 20 min | End |
| --- | --- | --- | --- |
| Resident, with changing key files | 48, 43 | 55, 49 | 61, 55 after 40 min |
| Resident, with constant key files | About 43, 44 | Not noted | 55, 55 after 40 min |
| Least allocated in a minute, with constant key files | 33, 35 | 39, 43 | 40, 44 after 29 min |

## Cause

Heap profiles after 5 and 14 minutes differ by 6.7 and 1.5 MB. The largest parts are buffers that keep the capacity of their largest use: those of the clients' streams, the packet capture,
the header encoder, the workers' mailboxes and the payload pool. Random traffic reaches those maxima ever more rarely.

A gateway also keeps a record for each name and key that it has ever authorized, because a `PeerId` is never reused. That grows only with edits of the key files.

## Fix

None. No run lasted longer than 40 minutes, so a leak of a few MiB per hour is not excluded.
