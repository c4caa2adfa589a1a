# A key that was listed as an observer kept driving by its grant

## Found by

A model that tested the operator's tools.

## Symptom

After the line `bob KEY observer` was loaded, all of bob's commands still arrived, across six renewals.

## Cause

Only a handshake preferred the operators file to a grant.

## Fix

The periodic check of the grants, which a reload triggers, also ends that of a listed key. Its next handshake has the rights of its line.

## Test

`GrantAdmissionTest.EnrollingAKeyEndsItsGrantAtOnce`
