# A key file on a hung file system blocks revocations and the status

## Found by

A model that tested the operator's tools.

## Symptom

While the robots file's server did not answer, an operator who was removed from a local file drove on, and `status`
timed out.

## Cause

The main thread read the files.

## Fix

Each of the three files has a `BackgroundFileReader`. After 1 s without a result, its previous content stays in use, the
status names it, and the other files still reload.

## Test

`test_blocked_operators_file_delays_no_revocation_of_a_robot`.

## Cost

Up to three more threads per gateway.
