# A permanent standby for driven robots

## Problem

A gateway crash interrupted commands for 230 to 320 ms, which trips a dead-man timer of 200 ms. The targets in
`benchmarks/takeover.py` were medians of 150 ms for commands and 180 ms for video, and a maximum under 200 ms. A
handshake on demand cannot reach them: it needs two round trips of 45 ms before the move, and the first command a third.

## Options

Median and maximum interruption in ms, on a virtual machine with 8 cores:

| The gateway | On demand (449e8c0), 6 runs | Permanent standby, 15 runs |
| --- | --- | --- |
| Is killed | 246, 252; video 273, 287 | 133, 145; video 154, 176 |
| Is paused | 236, 253; video 266, 273 | 134, 145; video 151, 171 |
| Cannot receive | 2,481, 2,568; video 2,489, 2,593 | 133, 150; video 156, 176 |
| Cannot send | 240, 254; video 257, 264 | 133, 148; video 147, 182 |

On separate machines, with 16 operators and 164 other robots, commands had 266, 349 on demand. Two runs with the
permanent standby had 144, 178 and 145, 198.

The permanent standby was chosen for driven robots that send (177b747, 11231b2, d460e18). It costs a keepalive every
300 ms and the probes of false alarms: 1% more bytes with 3 Mbit/s of video through a path failure. A stall of 80 ms now
resets a driven robot.

Each step by itself, simulated with the benchmark's paths:

| Step | Effect |
| --- | --- |
| The standby, with the 12 answers of the handshake's rule | The slowest robot delivers after 255 ms instead of 311 |
| 8 answers from a longer train | 166 ms |
| An alarm 3 ms instead of 5 ms after the due time, and 18 ms instead of 25 ms after the latest answer | Median of the commands from 146 to 140 ms |
| Probes 1.5 ms instead of 2 ms apart, and 10 ms less tolerance | From 146 to 143 ms; both steps 134 ms |

Not built: commands that travel on the standby before its activation would save another round trip, but a cancelled
move would leave outcomes of a connection that never had a `Connected` event. Continuous rounds to both gateways would
save one too, for an estimated 50 kB/s in each direction.

The lease needs no preparation. The operator already sends its requests to every gateway, and the robot checks each
command's session. The operator needs only a signal to switch. A standby's existence no longer is one, so the robot sends a
Move Intent. The operator follows it only if the robot's datagrams are 25 ms later than their longest recent interval,
because a command sent to the wrong gateway is lost.

## What failed

- Jitter bunches probes, and a bunch gets one answer, whereas each Request gets its own. A train of 14 probes brought
  too few answers, and the rest came 20 ms apart.
- With 5, 6 and 8 required answers, driven robots on one path with 50% loss moved 54, 14 and 3 times per robot-hour, and
  at 30% loss 10, 2 and 0 times. Adding twice the recent lateness to the tolerance left 1 or 2. Requiring 14 answers
  after a recent false alarm left none. Such a link pays for the alarms: with 14 kB/s of payload, the overhead is 3.1
  at 30% loss, against 1.0 on demand.
- That stricter rule at first kept the short train, and 2 of 60 robots moved 30 to 45 ms late.
- Holding video from the middle of an alarm gained 3 ms, and was removed (2660fb4 has it): it also holds video when
  only a path has failed.
- A standby for driven robots that send nothing raised their overhead from 4.5 to 27, since every late keepalive started a
  train. They notice a failure only at a keepalive anyway, and now have none.
- With 250 other robot daemons on the benchmark's 8 cores, the commands had medians of 144 to 200 ms and a maximum of
  314 ms. The daemons kept the machine 50 to 80% busy even before their handshakes. With them in the idle scheduling
  class, such machines gave 137 and 165 ms.
- A run with 188 robot daemons per machine says nothing: whole machines stopped delivering for seconds, also before a fault.

## When 250 other robots fail over too

The idle scheduling class hid the question of how much of the 314 ms is the product's, and it spread the others' handshakes. The benchmark now
takes `--other-robot-cpus`. On a busy 32-core machine, with seven cores for the gateways, the driven robot and the operator:

| The other robots | Runs | Commands, median and maximum (ms) |
| --- | --- | --- |
| None | 4 | 125, 129 |
| 250, on other cores | 13, all four faults | 130, 145 |
| 250, on the same seven cores | 3 | 209, 300 |

So the surviving workers add 5 to 15 ms, and the rest was the wait for a processor among 250 daemons. No change to the order of a worker's
packets was needed. Each other robot now makes one handshake instead of two ([failover-rule.md](failover-rule.md#one-round-trip-less)); its effect on these figures was not measured by itself.

**The surviving gateway's network is a second cause.** On separate machines, 137 to 229 robots moved to a single survivor. Its ingress queued for 60 to
120 ms, and driven robots with round trips of 60 to 70 ms had no command for up to 308 ms (255 at 0c16164). A simulation with 80 robots and an ingress of 1.23 times their
load shows what a robot adds to its steady rate: 8 kB of held batches, 4 kB of padding that measures the new connection's links, and 3 kB of probes before
its data starts. The padding now waits for 0.5 to 2 s, which lowered the queue's peak from 31-34 ms to 21-24, and the mean loss from 34-36 to 31-33 (two seeds). The held batches are what
saves the other robots' datagrams, so they stay. Pacing their release was not built: with 120 robots and an ingress at 90%, the whole queue was only 9 to 13 ms.
A repeat on other machines with the deferred padding had a maximum of 479 ms, and the survivor's own robots had gaps of up to 194 ms. Three sets of machines gave
180, 308 and 479 ms, which is more than the builds differ on one set, so the gain is shown only in simulation.

**Distance is a third.** The interruption is two round trips and about 55 ms, so it passes 200 ms at a shortest round trip of about 72 ms. At 84 ms the
simulated maximum is 228 ms. Probing the standby every 10 ms all the time would save about 27 ms there (calculated). Only commands on the standby before its activation save a whole round trip.
