# Listings of sockets overloaded a worker without udp_diag

## Found by

A model that tested the [check for diverted datagrams](A2-diverted-behind-loopback.md).

## Symptom

With 8 channels, polling readers, 100 other UDP sockets and 400 datagrams per second, up to 35% were lost.

## Cause

Each timeout read all of `/proc/net/udp` once for each application socket with unsettled datagrams, and the daemon took 90% of a core.
The new check added listings whose limit was also per socket.

## Fix

The samples of one timeout share a listing. A socket gets its own if any worker has sampled it or sent to it meanwhile, since an older
sample would count as a read. The listings of the check have a limit per worker.

Datagrams read of 2,000, and the gateway's CPU time in a test of 5 s (one run each, on a busy machine):

| Other sockets | Before the check | With it | Fixed |
| --- | --- | --- | --- |
| 100 | 1,838, 4.5 s | 1,819, 5.1 s | 2,000, 2.1 s |
| 300 | 2,000, 4.6 s | 1,170, 5.2 s | 2,000, 1.6 s |

## Test

`EgressTrackerTest.ListingsForChecksDoNotGrowWithNumberOfApplications`.

## Cost

Without `udp_diag`, the applications of a worker share the checks, so a diversion of one among many is noticed later, or missed.
