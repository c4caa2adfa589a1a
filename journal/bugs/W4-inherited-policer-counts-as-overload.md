# W4: an inherited policer refuses datagrams

## Found by

The operator search, seed 71001840.

## Symptom

In each move, the new gateway dropped two datagrams that it should have relayed to the operator.

## Cause

An inherited token bucket starts empty and had never been full, which the model takes for lasting overload. It then refused everything below `high` until it had 25 ms of tokens.

## Failed attempt

The 1.5 s after which a bucket counts as overloaded started at the inheritance. The seed passed, but a policer that really was
overloaded then had no tokens reserved for `high`. A model that tested the change lost 94 to 156 accepted `high` datagrams in 14 drains
instead of 19 to 25, with 1.6 Mbit/s offered to a policer of 1 Mbit/s. The change is reverted.
The seed passes without it since later changes, but an inherited bucket still starts as overloaded.

## Test

`SearchSeedTest.InheritedPolicerRefusesNoRelayedDatagram`
