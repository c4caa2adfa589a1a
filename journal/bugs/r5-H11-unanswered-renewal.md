# A replaced grant still applied after a gateway's outage

## Found by

A model that tested the console's fixes.

## Symptom

A native operator commanded a robot that its grant file omitted, and a demoted supervisor's page preempted a driver.

## Cause

After an outage, commands and lease requests reached the gateway before the renewal's next repetition.

## Fix

Until a gateway has answered the latest renewal, the operator acquires no lease there, and sends it no command that the new grant forbids. An acquisition that coincides with a renewal thus waits for that answer.

Ending the takeover locally would also end it for a grant that the gateway refuses, such as one that is not yet valid. Refusing all commands would interrupt each renewal.

## Test

`OperatorStationTest.RefusesCommandsThatTheLatestGrantForbidsUntilTheGatewayAnswers` and `OperatorStationTest.AcquiresNoLeaseAtAGatewayThatHasNotAnsweredTheRenewal`
