# The last hop to a browser

## Problem

A browser cannot speak the transport. A review compared the routes that it has, and only WebSocket showed over 90% of the frames at 1% loss and no late one.
Its prototype left three promises open: 0.3 to 14% of the confirmed frames were never on time in the page, nothing told the encoder about the hop, and a slow page queued for seconds.

## Clocks

Each message of the console starts with its time, which is a lower bound when the page reads it. The page answers each with its own time, and the next message echoes that with the
arrival time, which gives an upper bound. Frames are checked against the upper bound, and commands are stamped with the lower one. So each direction counts with the whole round trip, like a leg of the transport.

| Page's clock | After a suspension | After a forward step of the wall clock |
| --- | --- | --- |
| `performance.now` alone | It may have stopped, so a buffered frame looks fresh | Right |
| `Date.now`, or the greater of both | Right | An old command looks fresh |
| **The monotonic one for stamps, and the monotonic one plus each forward step of the wall clock for deadlines** | Right | Frames look late for one round trip |

- A sample lasts 0.5 to 1 s. The best sample ever would be tighter, but a clock that NTP slews would then stamp in the future for good.
- The page answers from its message handler. A heartbeat timer would let a hidden tab, whose timers run once a minute, lose its connection.
- If both clocks stop, as in a paused virtual machine, the messages that were already buffered can be late. The first fresh one discards the upper bound.

## Credit and rate

The same answers are the credit. Nothing is admitted while one is 250 ms overdue, the kernel keeps at most 16 KiB unsent, and what expires in the console's own queue is dropped with the frames that depend on it.
A tighter credit was not tried: a frame that is sent late costs only itself, and one that is not sent costs a keyframe.

`LastHop` knows no capacity until the least delay of two intervals of 150 ms shows a standing queue that grows. It then takes 90% of the measured rate, and raises that by 2% per interval. The lease holder's
operator states 85% of it in its requests, in the field that the gateway had always overwritten with the rate of its own leg, so robots need no change. Observed robots get only what delays the driven one by under 30 ms.

| Rule, in virtual time | Result |
| --- | --- |
| The queue must grow from one interval to the next | A sender that does not adapt crept up by under 3 ms per interval: 15% of its frames were on time on a link for 50% |
| **It must exceed its least delay since it stands** | Over 40% |
| The estimate grows fast from 3 s after the congestion | The timer ran while the first queue drained, so the estimate overshot, and 4 to 7 of 1,500 frames were dropped |
| **It grows fast from 1.5 times the measurement** | None dropped |

Stalls of 400 ms, retransmissions and a route that is 50 ms longer lower no rate in those tests. One interval would have been faster, but the first late answer after a stall then looks like a link of one message per 400 ms.

## BBR

With BBR, a run at 1% loss showed only 92 to 98% of the frames. A trace had throughputs of 1.2 Mbit/s, 10 and 21 s after the start: BBR's probe of the round trip, with a window of four packets.
Losses also move it from its start-up to pacing at the mean rate, which spreads each frame. Selecting Reno and then BBR again restarts it with the same window. Two runs of 22 s each, on three cores of a busy host:

| Restart | No loss: frames, longest freeze | 1% loss: frames, median age, longest freeze | 2 Mbit/s: frames |
| --- | --- | --- | --- |
| Never | 99.2 to 99.5%, 259 ms | 97.0 to 98.0%, 52 ms, 333 ms | 92 to 93% |
| Every 8 s | 100%, 82 ms | 94.4 to 99.5%, 51 ms, 545 ms | 97% |
| **Every second** | 100%, 73 ms | 99.5 to 100%, 48 ms, 148 ms | 97 to 99% |

Two earlier runs without restarts had 91.8 and 96.1% at 1% loss. The price is that BBR rarely leaves its start-up, so `LastHop` and the encoder's limit are what keeps the queue short. Fairness to other flows was not measured.

TCP's backoff turns an outage of 1.4 s into a silence of 3 s, which releases the lease. Debian 12's kernel has no socket option that caps the timeout of a flow with many packets in flight.

## Results

[The measurements](../docs/measurements.md#a-browser) have the table. In the same six runs:

- Without loss, a page added 2.9 to 4.7 ms to the median frame, decoding included, and -0.1 to 0.9 ms to the median command.
- At 1% loss, the 99th percentile of a command was 77 to 85 ms, against 46 to 51 ms natively, where 1% were lost instead.
- A stall froze the picture for 545 to 635 ms, against 463 to 497 ms, because the dropped frames cost a keyframe. The bit rate stayed at 3.0 Mbit/s, against 2.1.
- At 2 Mbit/s the encoder settled at 1.6 Mbit/s, as natively, and the longest freeze was 226 to 370 ms, against 88 to 119 ms. Its cause was not traced.
- The 50 pages had one camera of 320x180 and 1.3 Mbit/s each, from one encoder. The console took 1.33 to 1.41 cores, 188 threads and 40 MB. With everything on three busy cores, 4% of the frames were shown, and none late.
