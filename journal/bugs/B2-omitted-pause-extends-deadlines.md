# A pause that a clock omits extended deadlines for minutes

## Found by

A model that tried public field reports on the daemons.

## Symptom

After a gateway was paused for 0.3 s and its clock omitted that time, datagrams of up to 365 ms were delivered for minutes, and none was counted as missed.

## Cause

`PeerClock` kept the greatest lower bound on the peer's clock, which only the drift allowance of 500 ppm could lower.

## Fix

An acknowledgement also gives an upper bound: the peer's clock read at most the arrival time when the packet left. Bounds that contradict each other by over 1 ms
prove a step, and the estimate restarts from the packet at hand. That can only make deadlines earlier, so a false proof is harmless. Both ends count the step: the running
one when its lower bound is refuted, and the paused one when its upper bound is. The upper bound also rejects samples of a stated clock error, whose only check
was a round-trip time that the pause inflates.

Every role uses this class. The takeover layer has no estimate of its own: it takes each message's age bound from the connection, and the robot alone decides the lease.

A step below the smallest round trip is not provable. The same timestamps result if the forward delay falls and the reverse delay rises by the step. A windowed maximum
would forget such an error of at most one forward delay sooner than the drift allowance does (40 s for 20 ms). It was not built, because a queue on the
reverse path that outlasts the window would then shorten every deadline.

## Test

`OmittedPauseTest`, for either end, busy and idle, with and without a stated error, and `DriftTest.JitterAndSuspensionAreNoClockSteps`.

## Cost

Two comparisons per acknowledged packet. The paused end takes the step for a delay spike, and refuses most sends for about 0.6 s.
