# A copy of a robot got the operator's commands

## Found by
A model that tested takeovers.

## Symptom
A library program with the robot's key received 40% of the commands, which counted as `delivered`. With two such robots at unequal
distances, takeovers started on the nearer one.

## Cause
The gateway forwarded commands and sessions on any connection that had sent no status yet. The operator listened for a second
robot for only 50 ms.

## Fix
Commands wait at the gateway until the connection's status names their session. Until then requests go out as anonymous queries,
so a copy has no session to repeat. The operator waits for each gateway's connection and round trip before it acquires.

## Test
`tests/takeover/relay_isolation_test.cpp`, `test_no_takeover_starts_before_distant_gateway_has_answered`

## Cost
A takeover starts after 0.8 s if a gateway is down. After a failover, a lost first status delays the commands until its
repetition.
