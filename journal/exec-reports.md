# What `mpdgram exec` has told the program

## Problem

The kernel keeps a datagram from `poll`, `FIONREAD` or a peek until the read. The library must discard it when it expires. It had three
unrelated records of that (a readiness value, an epoll flag, and a flag that switched the filter off), and none for peeks. Models that tested it
found truncated and misattributed reads, a Qt program that never read again, and blocking reads that failed without cause.

## Decision

A socket has one `Report` in memory that its duplicates and forked processes share: a kind, a size, and whether the library has since discarded
the datagram. Only a channel's datagram sets it. A consuming read or `EAGAIN` clears it. Once it is revoked:

| Kind | Read, or peek with content | `FIONREAD` | Peek of one byte, non-blocking, nothing allowed is queued | Readiness |
| --- | --- | --- | --- | --- |
| `readable` | Any next datagram | The next size. With an empty queue, the old size, or 0 on a blocking socket | 0, or the old size with `MSG_TRUNC` | Starts anew |
| `size` | One of that size, otherwise `EAGAIN` | The same | The same | Keeps the report |
| `datagram` | `EAGAIN` | The old size | The same | Keeps the report |

A size of 0 may have meant an empty queue to the program, so any datagram that fits the buffer replaces it.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| The peeked datagram has expired | `EAGAIN` once. Peeks take the margin of 2 ms, so a read that follows at once succeeds | Returning it is a late read. Returning the next one was the bug. Leaving it in the kernel's queue would hide whether a live one follows |
| A peek after readiness finds nothing | Only a probe succeeds: at most one byte, no source, a non-blocking socket | Any peek: a program that peeks at a length field would parse an empty buffer, although it handles `EAGAIN` |
| A blocking read after readiness finds nothing | It resumes the thread's latest wait, with the same descriptors and end time, for at least 100 ms | `EAGAIN` at once ended simple scripts. Blocking stops a dead-man timer. A fixed timeout would still end a script whose `select` has none |
| The runtime hides `EAGAIN`: CPython with a timeout polls before each read, and repeats both | After a description, a `poll` of that socket alone with a timeout, and a failed read, the thread's next such `poll` times out at once. An event loop polls before the peek, so it is not affected | Another error number would end programs that handle only `EAGAIN`. Failing until the next peek would starve a program that only reads. Discarding until a datagram matches would lose live commands |
| A batch | It ends when its earliest deadline is within 1 ms. Before the return, messages that a pause has let expire are removed, and only then are receipts sent | Dropping the whole batch would lose notices and other senders' datagrams. Staging it privately would put the copy of 1 MB after the last check |
| The margin in a batch | 4 µs more for each further message | With 1 ms, a backlog's first datagram is always near its deadline, so each batch would have one message |
| No arrival time | The datagram is discarded with a warning. If `SO_TIMESTAMPING` is the cause, the library adds its software flags | Taking the time of the wake-up misses a stop during the wait. Toggling `SO_TIMESTAMPNS` around each read changes the format of the program's own messages |

## Bound

A blocking read can still fail with `EAGAIN`: the datagram has expired, no other arrives, and the program's own wait has ended. The read can then
return late data, invented data, nothing while the program's timers stand still, or an error. Only the error is safe.
`WaitFunctionTest.BlockingReadFailsIfReportedDatagramHasExpired` shows it.

A runtime that hides `EAGAIN` behind another wait, such as a shared epoll instance, makes the same calls as a program that has seen the error and
reads on without a peek. The first must not get the next datagram, and the second must. `ReadThatIsRepeatedAfterEpollGetsNoOtherDatagram` is expected to fail.

## Cost

A dead-man timer in a loop with a blocking socket can fire up to 100 ms later, once per expired report. `poll` inspects every UDP socket again, since
skipping those with headerless traffic reported expired datagrams; in three alternating runs of `benchmarks/preload_cost` on a busy host,
`poll` and `read` of such a socket took 5.4 to 5.7 µs, against 2.5 to 3.5 µs before. The other cases stayed within the runs' spread. `--port` avoids it.
