# UDP channels: forwarding cost, frames and reply ports

Unless noted, figures are from a 32-core AMD EPYC virtual machine that other jobs kept busy.

## How a gateway hands datagrams to an application

A gateway has one socket per robot and channel, and must forward 600,000 datagrams/s. The plan was
batched sends. A bare loop sent 1,200 bytes over loopback from 3,000 connected sockets to one
receiver that was not waiting. CPU ns per datagram, three runs:

| Method | Runs |
| --- | --- |
| `sendto`, a different socket each time | 6056, 5208, 5018 |
| `send`, a different socket each time | 4610, 4710, 4632 |
| Five `send` calls per socket | 4269, 3983, 3678 |
| One `sendmmsg` of five per socket | 4381, 3967, 3812 |
| One `send` of five with `UDP_SEGMENT` | 1620, 1805, 1573 |
| `sendmmsg` of 50 on one shared socket | 3838, 3580, 3482 |

`sendmmsg` gains nothing over the same number of `send` calls, needs a copy, and puts time between
the deadline check and the send. A shared socket saves a fifth, but the source port would no longer
identify the robot. We first chose one `send` per datagram, directly after the deadline check; leaving out
the address gains 8 to 24% by itself. Forwarding 600,000 datagrams/s then costs at least 2.8 cores
of kernel time.

`UDP_SEGMENT` is the one large gain, and the gateway now uses it. It needs several equal-sized
datagrams of one robot in one pass of the event loop, so it helps frames and not evenly spaced
traffic. Holding a datagram for the next one would add 5 ms at 200 datagrams/s, so nothing waits.

The first version kept one batch per worker and gained nothing: the endpoint delivers round-robin,
which interleaves the robots' frames. The second keeps one batch per robot until the end of the pass.
The daemon's cores for 250 `economy` robots with frames of 7, three alternating runs:

| One `send` each | One batch per worker | One batch per robot (chosen) |
| --- | --- | --- |
| 0.61 (0.60 to 0.64) | 0.63 (0.60 to 0.67) | 0.49 (0.46 to 0.50) |

The same for 3,000 robots, on an idle machine:

| Load | One `send` each | One batch per robot |
| --- | --- | --- |
| Frames of 7, 10 workers | 7.0 (6.7 to 7.4) | 5.0 (4.8 to 5.3) |
| Frames of 7, 6 workers | 5.9 (5.9 to 5.9), 91% on time | 4.8 (4.6 to 4.9), 100% on time |
| Evenly spaced, 10 workers | 8.7 (7.8 to 9.0) | 8.6 (8.5 to 9.1) |
| its p99 latency, ms | 2.2 (2.0 to 4.1) | 2.5 (2.4 to 34) |

Evenly spaced traffic therefore still misses the aim of 6 cores. An earlier series was discarded,
because the vCPUs waited up to 237 s per run for the host, and both variants fell to 7 or 8% on time.

If a deadline in a batch has passed, or the kernel refuses segmentation, the datagrams go one by one.

## Frames

The transport admits a batch whole or not at all, but a UDP application does not mark its frames.
The first version treated the datagrams that are waiting together and have kernel timestamps under 250 µs
apart as one batch. It never waited for more, so a frame that the daemon read while ffmpeg was still
writing became two batches.

ffmpeg sent 309 frames at 1.5 Mbit/s into a 1.2 Mbit/s path; six runs each:

| | Whole frames received | Partial frames received |
| --- | --- | --- |
| `batch=false` | 79 to 95 | 208 to 226 |
| `batch=true` | 220 to 231 | 13 to 25 |

A busy machine wakes the daemon later, which flattered that method. A daemon that wakes at once offers a
frame's first datagram alone, and the window admits it and refuses the rest. Now a burst waits until no
datagram has followed for 0.5 ms, but only on a channel that has carried a burst in the last 3 s, so evenly
spaced commands wait for nothing. A refusal also covers what follows within 3 ms. The two changes were not
measured separately. Parsing the RTP marker bit was not tried: it would not help other formats.

ffmpeg sent 480 frames at 3 Mbit/s through a 6 s drop to 2.5 Mbit/s; two alternating runs each, both with
the sender of 0.1.0:

| | Partial frames | Absent frames |
| --- | --- | --- |
| No wait | 59, 43 | 15, 23 |
| Wait, and refuse the rest | 5, 7 | 36, 49 |

## Order between channels

After a 100 ms stall of the robot's daemon, 2 to 3% of the datagrams were dropped as `after_gap`. The daemon
emptied one socket after the other, so a nearly expired control datagram followed fresh video, and its deadline
ended the receiver's wait for the video on the slower path. Offering the bursts of all sockets in the order of
their kernel timestamps gave 100% on time over 21 stalls.

## Channel header

A bare payload cannot tell the application about its age, a gap or a reset. A header can, but an
unmodified application would read it as payload. It is therefore a setting of each channel, and off by
default. This follows from compatibility alone; nothing was measured.

## Reply ports

The first design let the kernel pick each socket's port. An application that still has a robot's old
port after a gateway restart would then command whichever robot got that port: with 250 robots and
28,232 ephemeral ports, about two robots per restart. A port derived from a hash of the key has
collisions, whose resolution depends on the order of connections. The second design recorded the
kernel's choices in the state directory. `tools/promise_check` showed that this only moved the fault: with an empty
directory or a full disk, commands reached the wrong robot again.

The third design needs no state. A hashed port alone has 15 bits, and 6,000 sockets have about 550
colliding pairs, so the gateway assigns the ports of the whole robots file at its start. File order was
preferred to sorted order, because appending is the usual edit and then moves nothing. Removing a line
can still move a port, so the file of assignments stays as a second defence. On IPv4 loopback, the usual
case, a hashed 127.x.y.z source adds 24 bits and makes safety independent of both files. The price: an
application must reply to the source address, not to 127.0.0.1 with the source port.

Elsewhere the fault remained: with `forward=[::1]`, a revoked robot and an empty disk, 100 of 100 commands reached
another robot. No assignment of 15 bits can prevent that, because an empty disk looks like a first start.
Refusing only the robots whose hashes collide would refuse 9% of 3,000, and still miss a new robot that collides
with a revoked one. So a port never identifies a robot now: a reply needs a hashed IP address, which
`source_network` provides off loopback, or the robot's name in a header. The file of ports no longer bears on
commands, which is why damaged lines can be skipped and the ports of removed robots reused.
