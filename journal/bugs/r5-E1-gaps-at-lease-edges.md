# Lost commands had no gap at the start or the end of a lease

Found by the models that tested the takeover, the history under faults, and other reviews' leads. [The design](../command-ledger.md) has the common cause.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stop and a release in an outage of 1.5 s | The release was abandoned after 1 s | It is repeated until the robot confirms the closure | `LeaseEdgeTest.CommandsBeforeSwitchInOutageHaveGaps`, `RepeatsReleaseUnseenByApplicationsUntilRobotConfirmsClosure` |
| A supervisor's early release left the robot leased for 3 s | Any status without the lease ID passed for the confirmation | The confirmation names the digest | `StatusFromBeforeAcquisitionConfirmsNoRelease` |
| A stop just before a preemption | The robot discarded the stream | The account outlives the lease | `LeaseEdgeTest.CommandsBeforePreemptionHaveGaps`, `EachCommandOfPreemptedLeaseIsInOneGap` |
| Gaps for 64 of 200 substreams | One request ended the lease | A closure is confirmed once all substreams have had their turn | `ClosureCountsAllSubstreamsOfSupervisorThatNeverGotLease` |
| An observer missed a lease's last command | The count ended with the holder, and a supervisor's first commands were not copied | The robot states the counts. The copies wait for the status with their term | `LeaseEdgeTest.ObserverThatMissesEndOfLeaseHasGaps`, `GetsCommandOfSupervisorOnceRobotHasNamedItsTerm` |
| A gateway application's datagram was lost as a lease began | The robot suppressed the connection's gaps from its own grant on | The gateway states when its applications' last datagram has left | `LeaseEdgeTest.GatewayDatagramsThatAreLostAsLeaseStartsHaveGaps`, `ConnectionHasGapsUntilGatewayHasClosedItsApplicationsChannels` |
| An operator missed a channel's first message of an epoch | See below | The robot states the index from which the holder has subscribed | `HolderHasGapForFirstDatagramIfFirstProgressIsLostToo` |
| The search: a supervisor that waited across a restart of the robot | It had no account at the new process | Each request names its account | `CommandsOfSupervisorThatWaitsAcrossRestartOfRobotHaveGaps`, `CommandsOfSupervisorForPreviousProcessHaveOneGap` |
| The search: an observer across a restart of the robot | It lost its position in the inherited lease, and counted all earlier commands | It keeps the position. A new observer starts where the robot states that its process began | `LeaseKeepsItsGapsAcrossRestartOfRobot` |

Until the gateway's statement, about 100 ms after the grant, a command that the robot's leg loses is counted twice, as it is on a robot with an exempt channel.

The missed first message was seen once, in a run that left no trace. Reading gave one defect with that symptom: a holder's gaps began with the first status that arrived, so
the loss of the first status hid the losses before the second. A datagram that the robot sends between the operator's `Connected` and the grant has the same symptom,
and is in no gap on purpose, because nobody has subscribed to it yet.
