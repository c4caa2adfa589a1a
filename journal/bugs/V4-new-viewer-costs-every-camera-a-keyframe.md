# A new viewer cost every camera a keyframe

**Cause.** A viewer beside a lease cannot send a request, so the gateway announced it by toggling the reserved channel in the set of read channels.
The robot's sinks saw a `ReadChannels` event, but not whose reader was new. Eight viewers of one camera caused 8 keyframes on the driver's other camera, which has 1 without them.

**Fix.** The Reader Notice and the event name the channels with a new reader, and only their sinks make a keyframe: 1 in the same test. That also covers observers,
and readers that leave, whose events cost every camera a keyframe too.

**Test.** `OnlyNewReaderOfOwnChannelCausesKeyframe` fails if the sink answers every event, and `test_new_reader_of_driven_robot_is_announced_only_for_its_channel` if the event names all channels.

A notice replaces an unacknowledged one, so each has a number. After a skipped number the robot counts all channels as new.
A parity bit per channel would need no number, but two readers in one round trip would cancel each other. The two parity bits that existed had that problem, and are deleted.
