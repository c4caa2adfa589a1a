# `promise_check` failed on overloaded cores, and did not check relayed rows

## Found by

A model that ran several copies of the check at once, and one that read the changed tests.

## Symptom

`log_is_complete` failed in 2 of 6 runs. With six runs on four cores it failed in all, 33 to 72 times each, and `reconcile` exited with 1 in five.

## Cause

1. A daemon logs nothing if the first deadline of a send call passes during that call, as the manual says. The checker assumed at most three such
   calls of 15 ms, and used each datagram's own deadline. A starved daemon waits over 100 ms for a core.
2. The injector copied live segments until their end, as `cp` does, which leaves zeros where later commits went.
3. The check of relayed rows needed the robot's outcomes, which its UDP application never gets. So it accepted any row.

## Fix

1. The injector records the kernel's run queue delay of each daemon. A missing record is excused without a limit only if that delay covers the remaining lifetime.
   Each such excuse now also needs the thread's neighbouring send calls to be that far apart.
2. The backup reads each file once.
3. A packet's size and time identify its payload, which is compared with the applications' reads.

The first runs with this fix showed nine read datagrams without a record, while a burst had filled the channel socket's receive buffer.
That is a fault of the daemon, and the check does not excuse it.

## Test

Each check must detect its mutation in every run, also the new `reconciled_relayed_datagrams`.
