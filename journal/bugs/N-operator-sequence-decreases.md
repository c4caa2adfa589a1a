# An operator's client got repeated sequence numbers in one epoch

## Found by

A model that checked histories of requests against the promises.

## Symptom

A batch of 200 datagrams crossed a drain, and the operator's daemon restarted 2 s later. Its client got sequence 677 and then 537 in the same
epoch, in 7 of 8 restarts.

## Cause

Deferred datagrams of the old epoch take numbers of the new one, so the stream is ahead of the robot until as many control messages have left
their numbers unused. Only that process knew of the excess, and the next takeover joined at the robot's number.

## Fix

While there is an excess, the epoch is [stored like a raised one](Q7-operator-epoch-decreases.md), so the next takeover starts above it. Storing the excess
instead would keep the epoch, but needs a write for each such datagram and a new file format.

## Test

`NextTakeoverRepeatsNoPositionWhileStreamIsAheadOfRobot`

## Cost

Two small writes per planned move with deferred datagrams. After an exit during the excess, takeovers have the robot's epoch plus one until its next connection.
