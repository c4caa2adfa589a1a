# A release overtook the last command

## Found by
A model that tested takeovers.

## Symptom
A third to a half of the commands that were sent 2 ms before the operator's `SIGTERM` were dropped, without a gap.

## Cause
The release has a higher priority and another subchannel.

## Fix
The robot treats a release as a renewal until every earlier command has arrived or expired. A barrier at the operator was
rejected, because it proves only that the gateway has transmitted them.

## Test
`LeaseTest.ReleaseWaitsForEarlierCommand`

## Cost
Such a release takes one request interval longer, or the lifetime of a lost command.
