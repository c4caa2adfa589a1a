# `reconcile` and `events` took a gateway with a previous key for two

## Found by

A model that tested the operator's tools.

## Symptom

With a robot under one key and its operator under the other, 16 of 16 relayed datagrams with an `unknown` outcome stayed `indeterminate`.
`events` showed two names for the gateway, and could list its crash twice.

## Cause

Both tools identified a gateway by the key of each connection.

## Fix

Keys that appear in one segment of a gateway belong to that gateway. So do those of [one state directory](N-previous-key-on-another-worker.md), because workers have separate segments.
An archive may have several gateways, so its directory proves nothing.

## Test

`RelayResolverTest.ResolvesIfLegsUseDifferentKeysOfOneGateway` and `TimelineTest.ListsGatewayWithPreviousKeyUnderOneName`

## Cost

None
