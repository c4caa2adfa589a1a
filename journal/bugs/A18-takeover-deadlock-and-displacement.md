# A takeover hung after a move, and a pause displaced its holder

## Found by
A model that tested takeovers, and one that checked a cluster's history.

## Symptom
After a drain during an outage of the operator, no request reached the robot until its lease expired. After a 3.4 s pause of the
robot's daemon, a waiting operator got a supervisor's robot in 20 of 64 trials.

## Cause
The new gateway held requests until a status ended the move, and only a request caused a status. The holder's reservation started
only at network events.

## Fix
The robot repeats its status until a request arrives on the new connection, and the gateway's hold ends 500 ms after the last
status that reports the move. A late tick starts the reservation. Starting it after any silence was rejected: it would delay each
takeover after an operator's crash.

## Test
`RelayTest.ForwardsRequestsAgainIfRobotStopsReportingItsMove`,
`TakeoverScenarioTest.WaitingOperatorDoesNotDisplaceHolderAfterPause`

## Cost
A few more statuses per move.
