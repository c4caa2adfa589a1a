# A discarded datagram had no gap notice, or it followed the reset

A model that tested the clients found the first, and an earlier one the second.

## No notice

On a busy core, about 80 of 6,000 datagrams were neither read nor in a gap. The library sent a live datagram's receipt before that of its expired
predecessors, and a tick in between made the daemon forget them. Now the receipts leave in the datagrams' order, and the daemon keeps
the position either way, since threads can still reorder them. A datagram of which a probe has shown one byte is a gap now too.
Tests: `ReturnsOnlyLivePayloadAndReportsBoth` and `ReportThatLaterReceiptHasOvertakenCausesNotice`.

## After the reset

The daemon learns of a discard only when the application resumes, and by then the reset is in its socket.

| Option | Result, by reasoning |
| --- | --- |
| Hold the reset until the receipts are in | It delays a stop signal by one read interval, and drops the next connection's datagrams meanwhile |
| Drop the late notice | It hides a loss in a planned move |
| The library turns each expired datagram into a notice | A program that is as slow for a notice as for a datagram never leaves its backlog |
| **A conditional gap for each unanswered datagram, before the reset** | Chosen. The library knows which ones it has discarded. The type is new, so other readers ignore it |

A local socket without an announcement may ignore conditional gaps, so its notices follow the reset. Omitting them lost 160 of 1,280 datagrams silently under the
library of 0.5.0 (`UnannouncedSocketGetsGapOfDatagramThatPrecedesReset`). A notice can also follow the reset if over 64
datagrams are unanswered, or if the socket is full: more conditional gaps could displace the reset itself. `NoNoticeFollowsResetAfterManyUnansweredDatagrams` is expected to fail.
Tests: `ResetFollowsConditionalGapAtOnceAndNoNoticeFollowsIt`, `ConditionalGapBecomesNoticeOnlyForDiscardedDatagram` and
`test_gap_notices_of_discarded_datagrams_precede_reset`.
