# A repeated notice counted refusals twice

## Found by

A model that tested the fixes of the UDP channels.

## Symptom

While a second sender overflowed the application's socket, the notices for 2,000 refused datagrams summed to up to 2,204, and without `udp_diag` to up to 4,884.

## Cause

The [repetition of dropped notices](small-socket-dropped-notices.md) took any drop during the send for that of the notice. A second copy of a gap or a
reset names the same numbers, but a refusal has only a count.

## Fix

A notice of refusals is repeated only if the drop is its own: no other process or worker has sent, or the queue is not empty and has kept its size.
With `udp_diag`, the socket had space just before, so neither can hold, and the notice has no readings that would delay it. Other notices are repeated as before.
The sample after a notice also took that notice for another sender's datagram, which it no longer does.

The sum is now 2,000 in three runs each with and without `udp_diag`.

## What stays open

If another sender fills the socket between the sample and the send, the notice is lost, as in 0.3.0. The status and standard error still count those refusals.
The kernel does not tell whose datagram it dropped. A running total in the notice would allow a repetition, but programs that sum the counts would still be wrong.
A notice that is the [trial](hung-member-stopped-group.md) of its flow is still repeated if a hung member drops another sender's datagram just then.

## Test

`FullSocketTest.RefusalIsReportedOnceIfAnotherSenderOverflowsSocketBehindNotice`. `GapNoticeIsSentAgainIfAnotherSenderFillsSocketBeforeIt` and
`WithoutUdpDiagTest.RefusalNotice*IsSentAgain` show the repetitions that remain. `RefusalIsReportedIfAnotherSenderFillsSocketBeforeNotice` is expected to fail.
