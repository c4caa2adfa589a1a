# Many subchannels stalled a worker

## Found by

A model that tested the runtime.

## Symptom

One client's 15,000 datagrams per second, each on its own subchannel, paused the other robots of the worker for up to 5 s.

## Cause

The send queue sorted or scanned all queued subchannels for every offer, packet and drop.

## Fix

A hash map finds a channel, two ordered indexes give the next one to send and to preempt, and byte counts are kept per priority and per 4 ms of deadline.
A limit on subchannels would have refused valid bursts.

## Test

`SendQueueTest.ManySubchannelsCostLittleMoreThanOne`, which took 4.4 s before.

## Cost

Each batch enters and leaves a hash map and two small trees. The time per packet was not measured.
