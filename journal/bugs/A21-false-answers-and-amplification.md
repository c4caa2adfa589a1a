# A21: false DNS answers fill a send buffer, and replies exceed requests

## Found by

Two models, which tested deployment and membership.

## Symptom

False DNS answers with unused addresses on a modem's subnet left 31 to 34% of a healthy path's datagrams on time. A
copied join Request of 100 bytes drew 160, or 1,600 while the robot repeated its own.

## Cause

Packets that wait for ARP are charged to the path's only socket. A subflow limited the number of its replies to an
unvalidated address, and not their size.

## Fix

Unverified addresses on the link get a socket of their own until they answer. Each unvalidated route has a credit of the
bytes that it has sent, and join Requests are padded. Padding all of them raised a dead path's traffic to 171 bytes/s,
and sending fewer delayed its recovery, so a path that seems dead sends short Requests, and the gateway asks for a
padded one.

A model that tested this found that the neighbors' socket ignored the port of `bind`, so a firewall that admits only that port kept the robot out.
It now shares a fixed port (`test_robot_reaches_named_gateway_on_its_link`). Opening none would have brought the full buffer back for such paths.

## Test

`test_false_addresses_on_the_link_take_no_send_buffer` and `CopiesThatArriveFirstGetNoMoreBytesThanTheyHave`.

## Cost

60 bytes per join Request, and one round trip when a long-dead path returns. The padding changes the timing of
simulations: control in a failover onto a full backhaul is 96.6% on time over 60 seeds, against 96.4% before, but seed
211 fell from 99.5% to 93.4%.
