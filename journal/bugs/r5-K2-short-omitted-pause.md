# A short pause that a clock omitted extended deadlines for 40 s

## Found by

A model that reviewed the limits of an [earlier fix](B2-omitted-pause-extends-deadlines.md).

## Symptom

With a round trip of 30 ms, datagrams were still delivered late after an omitted pause of 20 or 25 ms had ended.

## Cause

A step below the round trip contradicts no bound, so only the drift allowance of 0.5 ms per second lowered the bound on the peer's clock.

## Fix

A step also lowers the upper bound, because the forward delay seems to fall. Whenever that bound falls by over 1 ms, `PeerClock` lowers the bound for deadlines by as much, but not below the timestamp at hand.
If the delay has really fallen, the next fast packet from the peer restores it. A queue on the reverse path does not move the upper bound, so it costs nothing, unlike with a windowed maximum.

Lowering the proven bound itself failed: it hid the proof of a 40 ms step, which `clock_steps` then did not count.

What remains is a bound. While the forward delay has risen by at least the step, a step gives the same timestamps as a rise of the reverse delay, which every video causes.
The error then decays as before, until a packet has the earlier delay.

## Test

`ShortOmittedPauseTest`, for either end, busy and idle, with and without a stated error.

## Cost

A real fall of the forward delay shortens deadlines by at most as much, until the reverse path has no queue.
