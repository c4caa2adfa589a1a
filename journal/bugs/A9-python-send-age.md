# A Python send did not count its wait for the lock

## Found by

A model that tested the UDP channels and the local clients.

## Symptom

With two sending threads and a paused daemon, a datagram arrived 397 ms after its call, with an `age_bound` of
0.

## Cause

The library took the default capture time after the thread had acquired the endpoint's lock.

## Fix

Each send first reads `CLOCK_BOOTTIME`, which needs no endpoint, and dates the default capture time back by
the time since then.

## Test

`test_age_includes_the_wait_for_another_thread` in `tests/python/test_interruptions.py`.

## Cost

Three clock readings per send.
