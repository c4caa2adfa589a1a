# No `Writable` followed `would_block`

## Found by

Three models that tested the library, timing and recorded histories.

## Symptom

A sender that waited for `Writable` hung after one old datagram, or after a reset.

## Cause

The check repeated admission with the refused batch's remaining lifetime, which even an idle link might never meet. Its state ended with the
connection, and a later refusal of a lower priority replaced it.

## Fix

The check assumes a new datagram, has one state per priority, and on an idle link considers only the rate limits. The end of a connection emits the pending event
before its `Reset`; waiting for the next `Connected` would hang a gateway's sender whose robot has moved. With only these changes, the new checker rule still found
waits of over 4 s in 6 of 1,400 random scenarios, so the event also comes after 1 s in any case.

## Test

The three `SlowLinkTest.Writable...` tests in `tests/transfer/back_pressure_test.cpp`, and the violation `missing_writable` in every simulation.

## Cost

A send that follows `Writable` can get `would_block` again, once per second under lasting overload.
