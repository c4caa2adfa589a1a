# An operator gave wrong causes for the end of a takeover

| Found by | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| A model that followed other reviews' leads | A crash or a reboot of the robot ended a takeover with "two running robots use its key" | The first status from a gateway that had not answered before the acquisition counted as proof, also if it was the successor's | That instance ends the takeover only once it has provably run beside the selected one, which takes one more request | `SuccessorAtSkippedGatewayIsNoDuplicate` |
| A model that tested the tools | After a robot's name was reassigned gateway by gateway, the operator waited without end | An instance that had once run beside the selected one never counted as its replacement | It does once a gateway has stated that the selected one is revoked | `DuplicateReplacesRobotOnlyWhileThatIsRevoked` |
| A model that tested the core | A full gateway was reported as "none has answered" | A temporary rejection was not kept | It is kept, and named | `FailureNamesFullGateway` |
