# Refused commands evicted the sequence numbers of transmitted ones

## Found by

A model that checked recorded histories.

## Symptom

An operator's client retried a refused batch of 1,024 datagrams 100 times per second, and the daemon was killed. A third of the commands that the robot had read were
`unknown` without a sequence number, so `reconcile` could not resolve them.

## Cause

The daemon notes a command's number before it sends it, and withdrew a refused one with a second entry. Both took slots of the client's table of 32,768.

## Fix

The daemon withdraws the newest entry first, and that frees its slot. A batch of over 1,024 datagrams, which is always refused, gets no entries.

## Test

`TransmissionTableTest.WithdrawnEntriesEvictNoTransmittedOne` and `test_oversized_batch_evicts_no_sequence_number`.

## Cost

A refused batch still erases up to 1,024 of the oldest entries, once.
