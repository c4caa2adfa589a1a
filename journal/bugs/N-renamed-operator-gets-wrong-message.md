# A renamed operator was told that its lease had passed to itself

## Found by

A model that tested the clients.

## Symptom

A gateway renamed the driving operator alice, which exited with "the lease of robot-1 expired and passed to operator alice".

## Cause

A lease is bound to a name, so the gateway withheld the session from the renamed operator. That took every status without its session for a later grant.

## Fix

If the robot's instance, the term and the name are unchanged, the message says that a gateway has another name for the key. The takeover still ends, and the guide says so.

## Test

`LeaseClientTest.ReportsRenameIfGatewayWithholdsLeaseIdOfSameTerm`
