# `high` datagrams had no back-pressure

## Found by

Three models that tested takeovers, timing and the library.

## Symptom

Single `high` datagrams above a link's rate were all transmitted, and filled its buffer. Nearly all of them were late, leases ended,
and no emergency stop arrived for 3.7 s.

## Cause

Admission counted one `high` packet as on time on every call, and placement and the bound on the bytes in flight skipped `high`. Those
exemptions assumed that `high` traffic is light, and nothing checked it.

## Fix

`SparseChannelDetector` checks that assumption for each channel, by a max-min test against 40% of the path's rate. Only sparse batches keep the
exemptions. They also leave first and need no credit, since a flood of their priority would otherwise use it up. Merely ending the exemption at a
backlog of one lifetime was not built: it leaves the stop in the same late queue as the flood.

A sparse batch still waits for a started `high` batch of several datagrams, [except in a takeover](A6-high-batch-blocks-stop.md).

Simulated, 20 seeds: about 2 Mbit/s of `high` datagrams beside 20 small stops per second.

| Link | Stops on time | Flood on time |
| --- | --- | --- |
| Falls to 1 Mbit/s | 6.7 to 99.9% | 15.6 to 43.9% |
| Shared, 1 Mbit/s per robot | 26.9 to 99.9% | 42.9 to 41.6% |
| Policer of 1 Mbit/s | 89.0 to 99.9% | 43.1 to 44.8% |

At first, all subchannels above 0 shared a meter. A model that tested this saw 65% of an operator's stops arrive beside its
own flood, since all commands are subchannels of one channel. The first 32 now have a meter each (`SparseChannelTest`).

## Test

`HighFloodTest` and `SlowLinkTest.BurstOfSingleHighDatagramsIsRefusedInsteadOfLate` in `tests/transfer/back_pressure_test.cpp`.

## Cost

In 480 random scenarios, no kind lost more than 0.02 points of control traffic or 0.1 points of all traffic.
