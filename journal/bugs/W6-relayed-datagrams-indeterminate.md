# A driven robot's `unknown` outcomes on the operator's leg stayed `indeterminate`

## Found by

A model that tested the client libraries.

## Symptom

With 2% loss towards the operator, 13 of 13 `unknown` outcomes were `indeterminate`. With the operator's feedback cut for 5 s, so were 111 datagrams that its application had received.

## Cause

The gateway logs nothing for a datagram whose second outcome it does not know. The operator's log has the answer, but by the numbers of its own leg.

## Fix

The gateway logs a `RelayedRange` with the positions on both legs, also if the outcome comes after it has given up the receipt. `reconcile` looks those up in the operator's log.
A gap there proves a loss only if the record states that no application of the gateway can have got the datagram.

Having the operator log by the robot's numbers was not built. It would survive a gateway's crash, but costs a record for every run of datagrams, and can prove no loss.

## Test

`RelayResolverTest`, `RelayTest.Logs*` and `test_datagrams_that_the_operator_has_not_read_are_resolved`. In the two cases above, 12 of 12 and 843 of 843 outcomes are resolved rightly.

## Cost

About 100 bytes of the gateway's log per unknown range. Outcomes that are pending at a gateway's crash stay `indeterminate`.
