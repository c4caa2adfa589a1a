# The age bound

The receiver must never deliver late, without synchronized clocks. The starting design had the sender echo the
receiver's timestamps, and the receiver compute the bound.

We moved the computation to the sender. Once a packet with the receiver's timestamp T has arrived, the receiver's
clock reads at least T, so the sender can state each deadline on that clock. It is the same bound, and:

- The packet carries one 4-byte deadline instead of a creation time, an echo and an elapsed time.
- The receiver keeps no clock state. Its check is one comparison.
- The sender knows exactly what the receiver will compute, so it predicts lateness in the same terms, and can
  refuse with `paths_too_slow`.

Only this version was built, so there are no numbers to compare.

Kernel receive timestamps would tighten the bound by the socket delay, but they are wall-clock readings that a
step can falsify. The bound uses the time at which the packet is processed. Only feedback packets are sampled,
because their acknowledgement number proves that the timestamp has not wrapped.

The first stated-clock-error mode fed wall-clock samples into the same running maximum. A test with a clock step
smaller than the RTT showed that one wrong sample then stayed for minutes, and a datagram was delivered at 172 ms.
That was fixed before release; `docs/reference/guarantees.md` states what remains undetectable.
