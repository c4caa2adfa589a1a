# A Python socket with a timeout read another datagram than the peeked one

A model that tested the fix of H8 found it: of 8,890 reads with a backlog, 285 were truncated and 769 attributed to the wrong robot.

The library failed the read once with `EAGAIN`, which CPython hides by repeating its `poll` and the read. That `poll` now times out, so the
program gets `TimeoutError`. The same reader then had no wrong read in 2,899. ../exec-reports.md has the options and the bound.

Tests: `ReadThatIsRepeatedAfterPollTimesOutIfPeekedDatagramHasExpired` and `EventLoopGetsNoEarlyTimeoutAfterFailedRead`.
