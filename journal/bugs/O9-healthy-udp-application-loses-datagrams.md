# A healthy UDP application lost datagrams

## Found by

A model that tested the UDP channels.

## Symptom

- Without `udp_diag`, a hung instance blocked its replacement, and a second sender took a dual-stack channel.
- An application that read once per second lost 38 of 112 commands after sparse heartbeats.
- One that read every 6 ms lost 2 datagrams per keyframe.
- After a pause of the daemon, some frames were admitted in part.

## Cause

- All sockets on the port counted as one. The guessed source address had the wrong family.
- The stall timeout was learned from the waits, which sparse traffic keeps short.
- Linux frees a burst's memory only when all of it has been read.
- The limit of 256 datagrams per read ended the burst.

## Fix

- A backlog that has not changed since another socket joined is left out. The source takes the destination's family.
- The time between reads that were not prompt also counts, for the latest four reads.
- A queue that starts with a burst is stalled only when it is twice the timeout old. Dropping the shorter limit for all
  queues would double the old commands after each stall.
- The last burst stays open while the socket may have more.

## Test

`ProcfsInspectorTest`, `WithoutUdpDiagTest.DualStackChannelFindsConnectedIpv4Application`,
`StallDetectionTest.LearnsIntervalFromSparseDatagramsThatWaitBriefly`,
`StallDetectionTest.AllowsTwiceTheTimeoutForReadingBurst`, and `UdpChannelTest.ReadLimitDoesNotSplitFrame`.

## Cost

A stall that begins with a burst is detected after twice the timeout. That of a polling application with sparse traffic
can take 1.25 s.
