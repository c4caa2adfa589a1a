# An operator drives a robot of another fleet

## Found by

A model that tested the operator's tools.

## Symptom

One operator key was authorized in production and in staging. After a production takeover, an operator with only the staging
gateways in its settings sent 300 of 300 commands to the production robot of the same name.

## Cause

The default state directory depends only on the key, and `learned-gateways` was used whatever the configuration.

## Fix

The file records the configured keys. An endpoint uses the first file that has one of its configured keys, so each fleet keeps its own.
Making the directory depend on the configuration was rejected, because every edit would lose the learned gateways and revocations.
A robot keeps an older release's file without that record, since it may be its only way to connect.

## Test

`test_operator_keeps_the_gateways_of_two_fleets_apart` in `tests/e2e/test_membership.py`.

## Cost

A robot whose configuration is replaced by gateways that it has never heard of learns the list anew.
