# Three sentences of the guides claimed too much

## Found by

A model that tested the clients and connectors.

## Symptom

- `max-bitrate=3000` raised an encoder with `bitrate=1500`, although the sink "only lowers it".
- `report_path_queue` rejected the name of a device pattern, although a setting "applies to all" of its paths.
- An operator's client was refused as `not_lease_holder` at `Connected`, where "sending is possible".

## Cause

Each sentence omitted an intended exception. `max-bitrate` has the encoder's setting only as its default, a queue belongs to one modem, and a lease is granted after the connection exists.

## Fix

The sentences state the exceptions. The product is unchanged, so there is no new test.
