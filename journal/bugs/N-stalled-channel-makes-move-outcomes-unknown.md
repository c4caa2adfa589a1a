# A stopped client makes others' outcomes unknown in a planned move

## Found by

A model that tested local clients.

## Symptom

While a stopped client of the robot or the operator held datagrams with a lifetime of 2 s, a drain made 50 of 249 read datagrams of another channel `unknown`.

## Cause

Outcomes are reported in order, and a stopped client's datagram is settled at its deadline. The old connections closed after 1 s.
After the move, only keepalives carried the operator's reports. A lifetime, a commit and a keepalive interval exceed the relay's receipt timeout of 2.5 s.

## Fix

While the gateway answers and outcomes are pending, the close of a move lasts until 850 ms after the latest deadline of either direction, and 1 s more with a second leg.
An operator that holds a long-lived datagram of a draining gateway probes it every 50 ms, which carries the reports.

On real daemons, 0 of 30 drains have an unknown outcome. The longer close alone left 2 to 18 in most drains, and an earlier commit instead of the probes left 1 to 8 in 12 of 30.

## Test

`StalledChannelTest`, `test_stopped_client_of_operator_keeps_outcomes_of_other_channels`

## Cost

With a stopped client, such a drain takes 3.0 to 3.8 s instead of 2.4 s. A commit and a one-way delay of over 200 ms together can still exceed the receipt timeout, as without a move.
