# A working takeover was `down`, and its robot was listed as lost

## Found by

A model that tested the status, the metrics and the alerts.

## Symptom

With 0.5% loss, all three daemons said "100% did not arrive". Refusals of a camera that the operator did not read, and a
stalled second client on the robot, had the same effect. The rules then took the connected robot for lost.

## Cause

The misses and the offers were counted over different sets: every lost sequence number, every refusal and every
reader's drop was a miss, but only the operator's channels were offers. A health of 0 also stood for silence.

## Fix

- Each leg's loss rate is computed over all that the leg carries. One rate for both legs was rejected, because unread
  channels would hide the losses of the operator's leg.
- The request tells the robot the operator's channels, and it counts only their refusals.
- A datagram is unconsumed if its receipt ends without any reader, which `DropTally` counts.
- `robot_online` is separate from `robot_health`.

## Test

`HealthMonitorStreamTest`, `tests/e2e/test_takeover_health.py` and `test_robot_with_down_takeover_is_online`.

## Cost

One byte per read channel in each request to the robot. A network that loses only the operator's channels, and no status,
gives a share that is too low.
