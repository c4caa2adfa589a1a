# A client that attached again missed datagrams without a gap

## Found by

A model that tested the clients and connectors.

## Symptom

After 14 of 16 restarts of a robot's daemon, its client missed up to 10 commands of the new connection, and got no `Gap`.

## Cause

The daemon connected before the client's next attempt, and replayed only `Connected`. It also tracked a connection's position only for channels that a client read.

## Fix

The client port tracks every delivery, and follows a replayed `Connected` with a `Gap` from the first number that it has seen up to that position.
A gap from 0 would include what the previous daemon of an operator delivered in the same epoch. A client ignores it during `open_client`, and otherwise omits what its previous attachment has reported. No message changed.

## Test

`test_client_that_attaches_again_gets_a_gap_for_what_it_missed`, `ClientPortTest.InitialGapStartsAtFirstSequenceNumberOfThisDaemon`, `ClientStateTest.InitialGapOmitsWhatPreviousAttachmentReported`.

## Cost

One hash table update per datagram in the client, and in the daemon for channels without a client. Like any gap, this one includes other channels. What the robot sent between two daemons of an operator is in no gap, as before. A library of 0.3.0 reports it at its first attachment too.
