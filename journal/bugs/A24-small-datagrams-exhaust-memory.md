# Small datagrams exhausted a gateway's memory

## Found by

A model that tested the runtime.

## Symptom

A client that overloaded a 100 Mbit/s link with 8-byte datagrams of 2 s lifetime made the gateway grow by over 500 MiB for good.

## Cause

Admission bounded only bytes on the link. Each datagram took a buffer of 1,400 bytes, and the pool never freed one.

## Fix

A connection queues 16,384 datagrams, and as many again that pass most of the queue, so the flood blocks no urgent channel. The pool has a second size class of 256 bytes, and keeps
at most 8,192 free buffers of each. The same client now causes a growth of 7 MiB.

## Test

`QueueLengthTest` in `tests/transfer/back_pressure_test.cpp`.

## Cost

A burst beyond that count gets `would_block` although its lifetime would allow it.
