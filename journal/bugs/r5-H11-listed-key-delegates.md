# A browser's key that was listed as an observer drove by its grant

## Found by

A model that tested the console's fixes.

## Symptom

All of the page's commands arrived, whether the key was listed before or during the takeover.

## Cause

The gateway looked up only the connection's key, which is the console's delegate.

## Fix

The handshake and the periodic check also look up the key that the grant names.

## Test

`GrantAdmissionTest.EnrollingAKeyEndsAndRefusesItsDelegation`
