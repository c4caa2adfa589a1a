# A stopped reader paused other channels and the driver in a planned move

## Found by

A model that checked recorded histories.

## Symptom

A client of the old gateway was stopped. A move then refused and paused a channel whose number differed by a multiple of 16, and the stopped client's channel even if a driver read it.
If that client had long lifetimes and had missed nothing yet, accepted datagrams of the other channel expired.

## Cause

The robot waited for more than the order of that reader needs. The gateway named the unread channels modulo 16. And it withdrew a stopped client's copies only after the driver's confirmation, which can take longer than their lifetime.

## Fix

- `PhaseNotice` also names the channels exactly, and `MoveTiming` states the read time that holds with exact channels. A peer of release 0.5.0 uses the mask, as before.
- A client that has missed its latest datagram loses the copies that a relay also has, as gaps. The driver's channel is then not held.

## What remains, and why

A reader may read an old datagram until its deadline. Unless that datagram is withdrawn, a successor through the new gateway either waits until then, or overtakes it.

| Case | Why nothing can be withdrawn |
| --- | --- |
| A stopped UDP application with receipts | The datagrams are in its socket |
| A channel of mixed lifetimes, whose only reader is stopped | It would be an accepted datagram with a long lifetime, which the reader still gets if it resumes. A refusal of the short ones loses nothing that was accepted |
| The same, if the old gateway crashes | Its clients outlive it, and nobody can report what they have read |

A failover inside a hold is a failover, which may lose what was sent to the failed gateway. Holding the released channels for it was not tried.

## Test

`MoveReaderTest.StoppedReaderDoesNotHoldChannelWithSameBit`, `…ThatHasMissedNothingDoesNotHoldChannelWithSameBit` and `…DoesNotHoldRelayedChannel`,
and `ClientSessionTest.OnlyStalledClientLosesItsCopyOfRelayedDatagram`.
