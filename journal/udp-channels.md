# UDP channels: forwarding cost, frames and reply ports

All figures are from a 32-core AMD EPYC virtual machine that other jobs kept busy.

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
identify the robot. We chose one `send` per datagram, directly after the deadline check; leaving out
the address gains 8 to 24% by itself. Forwarding 600,000 datagrams/s then costs at least 2.8 cores
of kernel time.

`UDP_SEGMENT` is the one large gain, and is not built. It needs several equal-sized datagrams of one
robot in one pass of the event loop, which at 200 datagrams/s and a 1 ms tick we expect only when a
reorder buffer releases a run. It is the next thing to try for robots with high video rates.

## Frames

The transport admits a batch whole or not at all, but a UDP application does not mark its frames.
The daemon treats the datagrams that are waiting together and have kernel timestamps under 250 µs
apart as one batch. It never waits for more, so a frame that the daemon reads while ffmpeg is still
writing becomes two batches.

ffmpeg sent 309 frames at 1.5 Mbit/s into a 1.2 Mbit/s path; six runs each:

| | Whole frames received | Partial frames received |
| --- | --- | --- |
| `batch=false` | 79 to 95 | 208 to 226 |
| `batch=true` | 220 to 231 | 13 to 25 |

A busy machine wakes the daemon later, which favours this method; an idle robot may split more
frames. Waiting for the RTP marker bit would remove the rest, at the price of parsing payloads and
of a timer. It was not tried.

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
