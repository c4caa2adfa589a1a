# A test's switch for `udp_diag` had a data race

## Found by

CI, where TSan reported it once in `DiversionTest.SingleDivertedDatagramIsUnknown`.

## Symptom

The test's assertions passed, and the process failed with the sanitizer's report.

## Cause

The tests replace `mnl_socket_sendto` with a function that reads a plain `bool`. `TearDown` resets it while the fixture's `BackgroundLister` still runs, whose thread
calls that function. The product has no such variable.

## Fix

The variable is atomic. The other replaced functions of the tests use atomic or thread-local state, or run on one thread only.

## Test

The same test with TSan.

## Cost

None.
