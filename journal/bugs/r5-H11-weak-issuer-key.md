# An issuers file accepted a key for which anybody can sign

## Found by

A model that read the checks of keys.

## Symptom

`--check`, the start and a reload accepted the key of all zeros as an issuer.

## Cause

Only authorities were checked for a small order. That check also had only X25519's points of order 8, and not those of Ed25519.

## Fix

Such an issuer is an error at the start. A reload leaves it out, and reports it. `has_small_order` knows both curves.

## Test

`PeerFileTest.RefusesIssuerKeysForWhichAnybodyCanSign`
