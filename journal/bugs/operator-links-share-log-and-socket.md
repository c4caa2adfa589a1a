# An operator's links disturb each other in its log and its socket

## Found by

Models that tested histories and field deployments, before any release.

## Symptom

`reconcile` joined records of different links. Dead gateways on the local network blocked the live ones.

## Cause

When the links began to share one endpoint, each still counted its send identifiers from 0. Packets that wait for ARP are charged to the
socket's send buffer, which was now shared too.

## Fix

The links count in one series, and a segment may have several takeovers. When unresolved packets fill the buffer, the operator continues on a new socket with the same port.

## Test

`StationEndpointTest.LinksShareOneSeriesOfSendIds`, `ReconcilerTest.CommandsHaveRowsAlthoughLaterTakeoverSharesTheirSegment`,
`test_gateways_that_do_not_answer_arp_block_no_other_gateway`.

## Cost

None.
