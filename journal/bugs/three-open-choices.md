# Open: three choices that surprise users

A model that tested receipts, `mpdgram exec` and signed lists found them. No fix was built, and the options were rejected by reasoning.
The first two have since been addressed: see r5-E2-discards-without-gap.md and r5-H9-exec-readiness.md.

| Issue | Options, and what each would cost | Expected failure |
| --- | --- | --- |
| A gap notice can follow its connection's reset | Holding the reset until all receipts are in delays a stop signal by up to 1.4 s. Dropping the notice hides a loss in a planned move. The preloaded library could write the notice itself, but that needs a further receipt type, so that the daemon does not repeat it | `ReceiptTest.GapNoticeOfDiscardedDatagramPrecedesReset` |
| A blocking read fails under `mpdgram exec` | Blocking stops the program's dead-man timer (preloaded-library.md). A bounded wait would hide the failure for as long as commands flow, so it would first occur when they stop | `test_blocking_read_outlasts_the_datagram_that_select_has_reported` |
| A gateway needs a revoked authority in its settings | A gateway cannot tell a removed key from a mistyped one, which revokes nothing. A warning was not enough (signed-gateway-list.md). The error now names both remedies | `MembershipTest.GatewayAcceptsRevocationOfAuthorityThatItNoLongerHas` |
