# The relay's queue collapsed on a slow operator link

## Found by
A model that tested takeovers.

## Symptom
After one `low` datagram, no video reached the operator. `high` messages were dropped before `low` datagrams. Commands on two
subchannels displaced each other.

## Cause
Higher priorities waited in one queue whose head stayed until it expired. Every deferred message became `low`. The relay overwrote
the subchannel.

## Fix
The stream keeps the robot's priorities on one subchannel. Only the latest batch waits, and only while a lower priority uses the
link. Datagrams with long lifetimes are deferred once the link has a backlog. Commands carry their subchannel. On a link with room
for 60% of the video, 51% arrives, with all telemetry.
Giving every deferred message its own priority cost control 0.6% in the simulator, so a message stays `low` unless lower traffic
competes with it.

## Test
`RelayTest.KeepsOnlyLatestBatchForFullOperatorLink`, `RelayTest.DefersBatchOfMessagesWholeAndAboveLowerPriority`,
`RelayTest.OrdersCommandsByTheirOwnChannel`

## Cost
One small placeholder per deferred datagram.
