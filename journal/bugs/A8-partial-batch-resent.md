# A partly sent batch was sent again

## Found by

A model that tested the UDP channels.

## Symptom

An application behind NAT, on a route with a smaller MTU and a full queue, got 331 to 395 duplicates among 9,000
datagrams.

## Cause

Any failure of a `UDP_SEGMENT` send counted as "nothing was sent", and each datagram was sent again. If the kernel
splits the batch before the device's queue, `ENOBUFS` concerns only some of them.

## Fix

A batch is repeated singly only after an error that precedes transmission. After any other, it is `unconfirmed`. The
transport's own batches have the same retry, where the replay window discards the duplicates.

## Test

`test_partly_sent_batch_is_not_sent_again`.

## Cost

The unsent part of such a batch is lost, and `indeterminate`.
