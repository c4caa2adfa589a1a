# Zones in the simulator

## The model

A zone adds its delay after a link's last stage, in the simulator and the emulator alike. That stage keeps each link's packets in order, so adding the
delay inside it would make packets for a near zone wait for those to a far one. In the simulator, the labels reach the robots in a signed list.
`search --zones` has its own generator, because a new draw in the existing ones would change every seed that a test names. Its first 300 seeds pass.

## The cost of a handshake

A key exchange costs 220 µs ([measured](handshake-admission.md)), and only on a gateway with a limited processor. A cost in packets, which scales with
`gateway_capacity_pps`, would be nearly a second on the search's smallest gateways.

A third of nine gateways cut off, with 630 robots and the survivors at 60% of their capacity, three seeds:

| Charged | On time | From 0.5 to 1 s after the failure |
| --- | --- | --- |
| Nothing (0.4.0) | 99.35 to 99.43% | 99.9% |
| Every Response and everything that decodes as a rejection | 88.8 to 89.3% | 12 to 13% |
| The same, but a repeated Response once | 89.3 to 89.8% | 13 to 14% |
| **And no replies to probes** | 99.35 to 99.43% | 99.9% |

I first took the collapse for the price of the handshakes, and then blamed the repeated Responses. A count showed 6,700 "rejections" within a second beside about
500 key exchanges. They were replies to the probes of a failover, which carry the same option.

Those probes are a real load too. If one of two gateways with 150 robots at 40 datagrams/s is cut off, a survivor of 40,000 packets/s has
only 40 to 55% on time from 0.5 to 1 s later, also when key exchanges are free. [Zone failover](zone-failover.md#the-survivors-load) has the remedy.

## Where placement started

Placement ignored the labels at that commit. With three regions at 10, 44 and 80 ms, 56% of the driven video and 68% of the commands are on time. When a region
is lost, commands stop for up to 2.2 s.
