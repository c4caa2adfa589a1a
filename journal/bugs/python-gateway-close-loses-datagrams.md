# A Python gateway's `close` loses what arrives during its drain

## Found by

A model that tested the clients and connectors.

## Symptom

A gateway left its `with` block on Ctrl-C, beside a second gateway. At 100 datagrams/s and 30 ms RTT, a robot lost 21 to 63 accepted datagrams per shutdown, and its `Reset`
had `is_planned_move`. The outcomes were `unknown`. `SIGKILL` lost 10, and `start_shutdown` with a loop that kept receiving lost none.

## Cause

`close` drives the drain, during which robots send for up to 500 ms more, but the application no longer calls `receive`.

## Fix

Nothing can deliver to an application that has stopped receiving, so the flag must tell the truth. The old gateway states the fact already: it reports the end of the uplink once
the last datagram was taken. A `Reset` without that report, and with an `unknown` outcome since the move, now lacks `is_planned_move`. This covers every language's library gateway.

These were rejected:

- `close` could receive and discard. That would confirm datagrams that no application took.
- It could abort a gateway. That drops the queued downlink and its outcomes, which programs for 0.3.0 expect `close` to complete, and ends the drain of one whose other thread still receives.
- The core could clear the flag if the old gateway dropped a datagram unread. An unwatched camera would then make every move unplanned, and stop the robot.

## Test

`UnreadDrainTest`.

## Cost

The datagrams are still lost, as `unknown`. A gateway that wants them calls `start_shutdown`, and receives until `is_closed`.
