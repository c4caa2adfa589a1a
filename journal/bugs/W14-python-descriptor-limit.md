# Python leaked an endpoint at the descriptor limit

## Found by

A model that tested the clients and connectors.

## Symptom

With one descriptor too few, `open_robot` raised `OSError`, and each retry failed with `STATE_DIRECTORY_IN_USE`. The fix of A19 caused this.

## Cause

The package created its eventfd after the endpoint was open, and before a finalizer owned that.

## Fix

It destroys the endpoint and raises `RESOURCE_EXHAUSTED`. `AsyncDriver` raises the same for its duplicate descriptor.

## Test

`test_lack_of_the_last_descriptor_leaves_no_open_endpoint`.

## Cost

None.
