# Leaving a gateway that answers but cannot deliver

## Problem

Balancing moved 25 of 90 robots onto a new gateway without an application, and they stayed: the fleet fell to 72% on
time. A stalled application, 20% inbound loss and a full disk attracted them likewise. Robots had to avoid and leave such
a gateway within 5 s. But a fault of all gateways, a robot's bad links or an unwatched camera must move nobody.

## Options

The first three were rejected on paper.

| Option | Why not |
| --- | --- |
| A gateway that misses too much drains itself | If all have the fault, all drain. A channel that nobody reads looks like one |
| A robot with lasting misses tries another gateway | Its own links, and a shared fault, move it again after every backoff |
| The robot compares probes to two gateways | It finds only loss, and adds traffic to links that are already bad |
| **The gateways compare their service states through the robot** (bfa42ed) | |

No gateway can tell its own fault from a common one, but two can. The migration offer already carried one gateway's robot
count to another, so it now also carries which services work and fail. The second gateway accepts only on positive
evidence, which an unread channel never has.

- Service states count robots, not datagrams, so one busy robot with a bad link weighs as much as any other.
- A robot's loss between 2% and 6% counts for neither side. With one threshold, equal gateways near it would differ by chance.
- Only success ends a failure. Otherwise it would end when the affected robots have left, and balancing would refill the gateway.
- An empty gateway cannot notice its repair. A state that expires would admit a quarter of the fleet at each expiry, so
  one robot tries every 15 s.

## Results

Real processes: 90 robots on two gateways, and a faulty third one that starts later.

| Its fault | On time 20 to 30 s later, 449e8c0 | Now |
| --- | --- | --- |
| No application | 71 to 72% | 100% |
| Stalled application | 72% | 100% |
| 20% inbound loss | 94% | 100% |
| Full disk | 100%, with unknown outcomes | 100% |

With loss, 9 robots arrived and left again, and the fleet had 99.6% in those 10 s. A trial costs it 0.04% in 10 s.

With four of eight gateways faulty (`scenarios/stress/faulty-gateways.toml`), the longest time without a delivery was 4.7 s with
offers that backed off from 500 ms. A wrong guess was that starting at 200 ms would be enough: one run had 7.5 s. With
1.5 s of offers before the backoff it is 3.5 to 4.5 s.

## Gateways without robots

At first only deliveries counted as evidence. A gateway that had never seen a channel declined robots that fled for it, so a
lone robot stayed without an application, and a repaired gateway stayed failing until balancing sent it a robot.

| Option | Result |
| --- | --- |
| Accept a robot for any channel of unknown state | Not built: with no application anywhere, or a closed viewer, the robot would visit every empty gateway |
| **The daemon reports which channels have a ready application** | A lone robot reached a local client at the second of two unused gateways, and came back to a repaired one in 2.1 s. With no application anywhere it did not move |

Readiness only changes the state of an unused channel, and only when it changes, because an idle socket may still belong to
a stalled application. It does not end the limit on trials for balance, so an application that keeps stalling gets one robot at a time.
An application on another host is presumed ready: a needless planned move loses nothing, and staying loses everything.

The same run needed 9 s for the first move, because offers had backed off during the common fault, towards one in 16 to 32 s.
The limit is now 1.5 to 3 s. By calculation, a fault of all 12 gateways costs each about 110 declined handshakes per second from 3,000 robots.

A robot with one delivered and one failing channel was also taken for one with an unwatched camera, unless four robots were affected. A driven robot's
telemetry thus stayed at a gateway without its application. That exception no longer covers a channel whose application is meant to read every robot.

## Downlink loss

The downlink was first measured by unknown outcomes. Those also count robots with a failing disk, an absent application or an application
in a container, and such robots left a healthy gateway. It now counts loss hints, which come from packet acknowledgements.
