# The endpoint's clock

The age bound allows 500 ppm of relative drift, and must survive NTP steps, slewing and suspend.

| Clock | Fault |
| --- | --- |
| `CLOCK_MONOTONIC` | Stops during suspend, so a buffered command would look fresh after resume |
| `CLOCK_BOOTTIME` | NTP slews it; chrony by up to 83,333 ppm, which is 83 ms per second |
| `CLOCK_MONOTONIC_RAW` | Stops during suspend |
| `CLOCK_MONOTONIC_RAW` + (`CLOCK_BOOTTIME` - `CLOCK_MONOTONIC`) | Chosen. Three readings; all clock readings are 3% of a gateway's CPU |

The difference of two readings jitters. Read in that order it is a lower bound on the time spent in
suspend, so the greatest value so far is kept, and the clock never decreases.

Kernel receive timestamps are on the wall clock. Subtracting them from the current wall time makes a
packet fresher after a backward step. Assuming the worse of the two offsets instead makes the first
packet after any such step expire. The socket therefore remembers the clocks from when it was last
empty, and takes the earlier of the two interpretations only if the packet could have arrived then.

Steps and slewing are tested on the conversion function with constructed readings. No test steps a
real clock or suspends a real machine. Two opposite steps between two reads cancel and go unnoticed.
