# The gateway split batches, and other datagrams came between the parts

## Found by
A model that checked a cluster's history, after the fixes of W5 and C2.

## Symptom
On a lossless operator link, 94 of 142 batches with a lifetime of 1 s arrived in part. Datagrams of the same priority arrived inside the
robot's batches, and inside a batch of commands that needed over half of its lifetime on the operator's leg.

## Cause
1. Deferral was decided per datagram, so a batch's own backlog deferred its tail.
2. Any batch was forwarded in parts after half of its lifetime, and the next leg's send queue took the parts for separate batches.
3. Admission expected at most four times a batch's own size to pass it. A higher priority passes during the whole wait, so a `low` queue
   grew until every batch expired in its middle. Direct senders had that too: 20% of such batches were whole, and now 33%, all that fit.

## Fix
Deferral is decided per batch. The operator's `SuccessorQueue` releases a deferred batch at once, between the stream's batches, so
the stream may pass that batch on the operator's leg. A long-lived
batch is not split while another channel has its priority. `BatchGuard` drops the rest of a batch that is interrupted all the same.
Admission scales the higher priorities' bound with the queue.

Never splitting a long-lived batch was tried: one that needs both legs at once then fell from 95 to 52% and from 97 to 18% in two scenarios.

The simulator destroyed an operator's endpoints before the datagrams that it held, which the longer holds turned into a crash at the end of a run.

[Left for later](W5-frames-in-part-on-full-link.md): a batch in the stream is forwarded in parts if another datagram interrupts it, and a full link may refuse its rest.
Deferring it would add its time on the robot's leg to its latency, which was not tried.

## Test
The `interrupted_batch` check of the simulator, `tests/regression/relayed_batch_test.cpp`, `tests/takeover/deferred_batch_test.cpp`.

## Cost
2 more bytes per relayed datagram. The first datagrams of a deferred batch arrive with its last, and if that is lost, with the channel's next
batch or 10 ms before their deadline. In 800 random overloaded takeovers, the uplink went from 70.6 to 71.7%, and commands from 72.2 to 72.1%.
