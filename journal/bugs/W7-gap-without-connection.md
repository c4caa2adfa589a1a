# A gateway reported a `Gap` without a connection

## Found by

A model that tested the protocol core through the library.

## Symptom

At 35% loss, 9 of 380 very short connections gave the gateway a `Gap` for an epoch that had no `Connected` and no `Reset`.

## Cause

A standby can learn of lost datagrams from feedback without being activated. Its end turned them into a gap like that of any connection.

## Fix

A session that ends before its activation emits no event. It has no log record either.

## Test

`tests/endpoint/event_order_test.cpp`.

## Cost

None.
