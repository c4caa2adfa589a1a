# The CPU time of a takeover

## The problem

At 8 Mbit/s, the relay and the operator's daemon should take 0.4 of the CPU time of release 0.4.0, and the robot's daemon 0.8. **The relay misses that by far. The other two come near it only in the optimized package.**

## Results

µs per datagram, as the median and range of three alternating runs on an idle virtual machine with 32 AMD EPYC vCPUs. `mpdgram bench relay` has four robots with 120 frames/s of seven datagrams, and the default workers.
The second series has the same traffic from a Python program, one worker and pinned processes. Everything was on time.

| Process | 0.4.0 | `build.sh` | Package | Ratio | Second series: 0.4.0, `build.sh`, package |
| --- | --- | --- | --- | --- | --- |
| Gateway | 55 (53 to 56) | 53 (52 to 56) | 45 (38 to 47) | 0.82 | 49, 43, 34 |
| Operator | 83 (80 to 86) | 38 (36 to 40) | 30 (23 to 32) | 0.36 | 70, 40, 34 |
| Robot, UDP channel | 49 (49 to 51) | 47 (46 to 55) | 42 (34 to 45) | 0.86 | 43, 51, 35 |
| Robot, local client, paths of 15 and 35 ms | 100 (97 to 104) | 109 (100 to 109) | 91 (77 to 105) | 0.91 | |
| Latency in ms: median; p99 | 1.2; 1.8 | 1.5; 2.1 (once 3.9) | 1.4; 2.0 | | |

Nearly all of the operator's gain is older than this work: its UDP channels no longer infer reads from the kernel's state.

## Where the time goes

From `perf` on a busy host, without a profile. The floor of 12 µs counts 3.2 µs per loopback send, the AEAD, and one wake-up of 30 µs per frame.

| Process | µs | Floor | Own code | Sending, with the reader's wake-up | Waiting and task switches | Receiving | Disk | Per frame: switches, system calls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gateway | 44 | 12 | 37% | 24% | 15% | 5% | 2% | 2.5, 37 |
| Operator | 32 | Not counted | 32% | 24% | 22% | 2% | 1% | 2.6, 17 |
| Robot | 40 | 12 | 37% | 13% | 31% | 4% | Under 1% | 5.0, 23 |

No function of the gateway's own code has more than 1%. CPU time was not measured per datagram, so there is no slowest 1% beside the latency's.

## Changes

| Change | Gain |
| --- | --- |
| One buffer per batch, which the driver and all observers share. Receipts and commands in ring queues | Two or three allocations per batch, and none per datagram or subscriber. The CPU time was not measured separately; the gateway's whole gain without a profile is 5 to 12% |
| A profile and link-time optimization in the package | 0.86 at the gateway, 0.79 at the operator, and 0.83 to 0.89 at the robot. None for the library with 250 robots |

GCC 12.2 miscompiles the optimized program without `-fno-ipa-icf`: it merges the decoders of an enumeration and of its integer, and then assumes that the enumeration was never written. CI builds the package without a profile,
since the optimized one takes two builds. So `scripts/build-deb.sh` runs a search and the benchmarks on its result. A profile without link-time optimization was not measured.

## What stands in the way

- **A frame is no single event.** The robot paces it, and acknowledgements and delivery reports follow, so the gateway runs 2.5 times per frame. At 30 µs each, that alone is 11 µs per datagram.
- **A tick polls every worker's socket,** and reads the thread's CPU time for each. Most of those reads find nothing. A message between two workers of one thread still passes an eventfd. Those reads of sockets and of the clock are two thirds of the system calls.
- **Each subscriber has its own key,** so it costs an encryption, a copy into its send queue and a send: 8 µs per datagram and observer.
