# The robot's CPU time after the sender's rebuild

## The problem

At 0c16164 a robot needed 7 to 15% more CPU time per datagram than 0.2.0. A simulation of three robots executed 1,028 million
instructions against 814 million, and the p99 latency on loopback had risen from 19 to 25 ms.

## Where the time went

The robot's packets and system calls per datagram were the same. Of the 214 million instructions, about 45 were prefetches, 73 the
sender and feedback, 45 the endpoint and robot layers, and 21 the simulator itself. On real sockets the kernel has half to two thirds of the time,
and no function of ours exceeds 2%. The earlier guess, that estimating every path for every packet is most of the rise, was wrong:
all estimates together are 3.7% of the process.

## Each change by itself

Runs on the development machine vary by 10%, so most rows count instructions or profile samples.

| Change | Gain |
| --- | --- |
| A held batch estimates no path (752e426) | 124,000 estimates fell to 85,000, and 17 million instructions |
| A wake-up prefetches no key, which is 3 kB per subflow, and the loop is unrolled (752e426) | 36 million instructions fell to 16 |
| The send queue copies and sorts less (0e3ca3f) | Its two hottest functions fell from 7% of the user time to under 3% |
| A flush reads the clock once less (49e0970) | A quarter of the clock readings' samples |
| A flush starts in the buffer of the socket used last; the queue prefetches its next payload | Not measured by themselves |
| The new policer model replays its history less often | 24.5 million instructions fell to 4. It had run after every random loss |

[The measurements](../docs/measurements.md#cost) have the result for e2bb0be: **parity is not shown.** Two
cases are 6 and 11% above 0.2.0, and the others within 3%. An earlier series, on a build that also planned confirmations late (below), had 16% and 11% more for one
connection through C++ and C, 5% more through Python, and 1 to 3% less elsewhere. The simulation still executes about 1,000 million instructions,
because other features were added meanwhile.

## Tried and dropped

- **Reusing a path's estimate for 100 µs**, until the path sends a packet or has a report. The estimates fell from 3.7 to 2.8% of the process, which six
  simultaneous runs could not resolve. That is too little for 15 lines of mutable state.
- **Planning the next confirmation on any wake-up**, instead of on a timer of its own.
  - Up to a quarter of an interval early: batches wait longer on a LAN, and one connection's p99 rose from 17 to 25 ms.
  - Up to a fifth of an interval late: the robot daemon used 4.4% of a core instead of 4.7% (two runs each on a busy host). Misses after a path's death rose
    by 1% of their value, over ten scenarios and 50 seeds, which is within the noise. But it moved two seeded tests into tails that the sender has: unequal
    shares in one cell on 4 of 24 seeds, and a policed path that stays underused for 6 s on 1 of 25. It can return when those are gone.

## The p99 latency on loopback

The longest hold rose from 20 to 26 ms, and the p99 is a hold. With 200 robots it was 18.3 to 19.1 ms with a limit of 20 ms, 21.9 to 23.5 with 26, and 17.9 to 19.7
in 0.2.0. The limit stays: with 20 ms, the misses after a path's death rose by 9% over ten scenarios, and by 37% for evenly spaced traffic (20 seeds).
