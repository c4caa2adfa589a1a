# Under `exec`, programs hung or ended after a datagram expired

Models that tested the clients and public bug reports found these. ../exec-reports.md has the design.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A Qt socket read 0 of 250 later commands | Its peek failed after `poll`, so it made no read, and Qt reports a socket again only after one | The probe succeeds without content, and the read fails | `ProbeAfterReadinessSucceedsWithoutContentAndReadFails` |
| A plain blocking `recv` failed long after a selector was closed | A registration counted as a report until `EPOLL_CTL_DEL` | Only an event counts. The registry follows duplicates of both descriptors | `EpollInstanceWithoutEventLeavesReadBlocking`, `SequenceTest` |
| A blocking read after `select` raised `BlockingIOError` | It failed at once, to keep the program's timers running | It resumes that wait | `BlockingReadResumesWaitUntilAnotherDescriptorIsReady`, `test_blocking_read_outlasts_the_datagram_that_select_has_reported` |
| `poll` reported expired datagrams after a headerless one (from reading) | An optimization skipped such sockets | Removed | `ExpiredDatagramIsNotReportedAfterOtherTraffic` |
