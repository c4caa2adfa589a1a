# A command that was lost just after a reconnect had no gap

## Found by
`mpdgram search --operators`, with the seed 7301478 at commit 8ffe8ee1. A model that read the code found the second cause.

## Symptom
The robot's application got a gap at 8.213 s. The operator sent a command at 8.226 s, which was lost, and no further gap followed.

## Cause
1. To avoid two gaps for one loss, `CommandGapWriter` let a gap stand for a lost command if it followed the next command's capture time.
   That time is a lower bound, so the gap could be older than the lost command.
2. If the first message to a restarted daemon was a command, all earlier commands counted as settled.

## Fix
1. A command carries the time since its predecessor. Its arrival minus that interval is an upper bound of the predecessor's send time.
   Always writing a gap was rejected, because most losses would have two.
2. Such a command causes a gap.

## Test
`CommandGapTest`. It replaces an expected failure on that seed, which later changes of the sender had made pass.

## Cost
One byte per command. A restart under a stream of commands causes a gap even if none was lost.
