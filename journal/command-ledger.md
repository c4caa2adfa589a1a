# One owner for the gaps of commands

## Problem

Six scripts each hid a lost command at the start or the end of a lease. The count of a lease's commands lived and died with the lease, in three places: the
robot reset its stream when the lease ID changed, the operator stopped describing its commands when it gave the lease up, and a gateway passed the count to
observers only while it had a holder. Each way to end a lease cut one of those off.

Both checkers looked only at losses between two deliveries of one takeover, and took any later gap for the notice. With `lab/checker/gap_accounting.cpp`, which
gives each miss one unit of a gap and bounds the gaps from above, release 0.5.0 fails 100 of the first 400 seeds of `search --observers`, and 7 of 400 of `--operators`.

## Invariant

Each accepted command is delivered or in a gap, at the robot and at each observer, however its lease starts or ends. The robot's `CommandLedger` owns it.

- A takeover has an account at the robot, which is independent of the lease. Commands that the lease does not admit pass through it too, so none is counted twice.
- Each request names its account by a digest, so a gateway, also one of 0.5.0, forwards the count when it withholds the lease ID.
- However a takeover ends, the operator repeats its release until the robot confirms that digest. The applications see the end at once.
- The robot states each recent account in its statuses, so an observer's gaps survive the end of the lease, a move and a failover.

## Options

| Option | Result |
| --- | --- |
| Six local fixes, as the reviews proposed | Not built. They leave an outage that outlasts the lease, a preemption during an observer's outage, and a supervisor that loses a race for the lease |
| A `LeaseChange` replaces the last gaps, as a `Reset` does | A weaker promise. An application could not tell a clean release from a lost stop |
| The gateway keeps the last count for observers | It is lost in a failover, and a gateway never learns what a robot has confirmed |
| One cumulative count per channel over all leases | Smaller statuses, but a new observer cannot tell which part preceded it |
| The digest only in the closure | Built first. `--operators` seed 65: a supervisor that lost the race kept waiting, and its commands had no gap until it gave up |
| The robot lists an inherited lease at once | Built first. Over 20 of 200 `--observers` seeds had a gap for all commands before a restart of the robot. It now marks the lease until the holder's first request, and an observer keeps its position by the digest |
| A subscription's end stops its gaps | Built first. The promise check found datagrams that were still on their way, delivered without the gaps between them. The next subscription restarts the gaps instead |

## Bounds

- An operator that crashes, or exits while it is cut off, cannot state its last commands. To the robot, that history equals one without them, so a gap would be a guess.
  The lease's expiry is the notice. An exit waits up to 3 s for the confirmation, and a daemon that keeps running tries for a minute. Its status omits the robot meanwhile; a first version listed it as `ok`.
- A gateway forwards nothing of an operator whose grant no longer permits driving.
- A restarted robot does not know what its predecessor delivered, so one gap of count 1 stands for the commands around the restart.
- An observer's gap counts a lost command from when the robot learns of it, which can be after a subscription that the command preceded.
- A supervisor that never gets the lease has no term, so its commands have gaps only at the robot.

## Costs

In `four-cameras`, the 99th percentile of a camera's latency is 66.6 ms over 16 seeds, against 66.4 ms in 0.5.0. Single seeds range from 61 to 73 ms.
A request of a takeover grows by about 25 bytes. A status grows by about 25 bytes during a lease and for 10 s after it, and by about 8 per substream of commands.
A takeover that follows a preempted or failed one of the same robot waits one round trip for that one's closure.
