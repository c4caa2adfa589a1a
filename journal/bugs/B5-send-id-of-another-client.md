# B5, B12: wrong send identifiers and unresolved relays after archiving

## Found by

A model that checked recorded histories.

## Symptom

Without a connection's first segments, or after a crash, `first_send_id` named another client's datagram. In an archive, datagrams that a gateway had
relayed between its two keys stayed `indeterminate`.

## Fix

See [stated facts](../stated-log-facts.md). A stalled disk's backlog also marked merged sends as the daemon's own, which hid their clients; it now marks them as unknown.

## Test

`SendIdTranslatorTest`, `SubsetTest`, `RelayResolverTest.ResolvesFromArchiveIfOperatorUsesPreviousKeyOnAnotherWorker`
