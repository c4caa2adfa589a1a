# An operator drives a robot of another fleet

## Found by

A model that tested the operator's tools.

## Symptom

One operator key was authorized in production and in staging. After a production takeover, an operator with only the staging
gateways in its settings sent 300 of 300 commands to the production robot of the same name.

## Cause

The default state directory depends only on the key, and `learned-gateways` was used whatever the configuration.

## Fix

The file records the configured keys, and each fleet keeps its own. At first any key in the file matched. A second model showed that
a gateway which had moved from production to staging then still selected production, as a former or revoked key. Even a listed key can be outdated, so an
operator now uses only a file with exactly its configured keys. At first a new file inherited only the revocations of its configured keys, and a third model drove through a
revoked gateway after changing the set. The revocations of all files now apply.
A robot keeps an older release's file without that record, since it may be its only way to connect. An operator keeps it if it has a configured key or
address: a testing model showed that keys alone lost the list of an operator that had only ever known a gateway's previous key.

## Test

`test_operator_keeps_the_gateways_of_two_fleets_apart` in `tests/e2e/test_membership.py`, and `GatewayStoreTest`.

## Cost

A robot whose configuration is replaced by gateways that it has never heard of learns the list anew, and so does an operator after any change of its keys.
