# One operator or robot used up the relay's resources

## Found by
A model that tested the daemons for crashes, hangs and growth.

## Symptom
5,000 queries per second stopped a supervisor's commands. False statuses wrote 265 GB of log per day. One robot's batches made a
gateway grow by 62 MiB.

## Cause
The relay forwarded each request, logged each change of a lease, and limited its queue by batches.

## Fix
A gateway takes 40 requests per second from an operator. Those that cannot change the lease share 20 per second and robot. It
follows 5 grants per second of a robot, across its connections. One batch of datagrams waits for an operator's link. The growth is
now 7 MiB.

## Test
`tests/takeover/relay_isolation_test.cpp`

## Cost
None within these limits.
