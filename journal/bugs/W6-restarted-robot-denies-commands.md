# A restarted robot logged received commands as gaps

## Found by

A model that checked recorded histories.

## Symptom

After a kill and an immediate restart of a driven robot, `reconcile` said `not_delivered` for up to 9 commands that its application had read.

## Cause

The first request's count was taken as the bound of what the previous process can have got. Through a distant gateway, that request was older than the previous process's last commands.

## Fix

Only a request that was provably sent after the process started gives that bound.

## Test

`CommandGapTest.LogsNoGapForCommandsThatPreviousProcessMayHaveGot`

## Cost

Commands that are lost before such a request stay `indeterminate`, unless a gateway's log decides.
