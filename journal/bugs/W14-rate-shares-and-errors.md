# Wrong rate shares and error codes

## Found by

Models that tested the local clients and the client libraries.

## Symptom

With a request every 0.9 s, twice the other traffic was subtracted from a share, and with one every 1.01 s
none. An invalid priority was a refusal, the rate of an unknown peer was 0, and `process(math.inf)` raised
`OverflowError`.

## Cause

A whole interval's bytes entered an exponential meter as one impulse, and a sample older than 1 s reset it.
The C API lacked two checks, and Python passed any timeout to `poll`.

## Fix

The allocator averages each interval's mean rate with a weight that follows its length. The C API returns the
documented errors, and an infinite timeout waits without limit.

## Test

`RateAllocatorTest.ShareIsIndependentOfTheRequestInterval`, `test_rate_of_unknown_peer_is_not_found`, the
priorities in `tests/python/test_endpoints.py`, and `test_shutdown_ends_the_wait_of_another_thread`.

## Cost

None.
