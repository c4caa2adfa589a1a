# A slow or throttled primary prolongs a failover (open)

## Found by

A model that checked histories of requests against the promises.

## Symptom

A gateway crash stops a driven robot's commands for 220 to 710 ms, if its primary has 200 ms RTT or 128 kbit/s, although its standby has 40 ms RTT.

## Cause

The notice that activates the new connection takes the path with the highest priority. On a throttled one it waits behind the alarm's probes of both connections, about 60 packets.
The new connection does not know that queue, and sends datagrams into it. With a slow primary, the alarm also starts about 100 ms later.

## Attempts

The figures are the median and the maximum of the longest pauses of 12 simulated robots.

- Control messages avoid a path with 50 ms more RTT than another. Slow primary: 220 and 242 ms instead of 203 and 258 ms. Planned moves missed 109 instead of 15 datagrams, so it was dropped.
- The robot avoids a path below 800 kbit/s after a change of the gateway (kept for [planned moves](W4-move-congests-throttled-primary.md)). Throttled primary: 415 and 517 ms instead of 414 and
  480 ms, with 318 instead of 387 missed commands. The new gateway inherits no rate from a crashed one, so it still sends commands on that path.
- Only the activation and the announcement of a failover take the fastest path. Slow primary: 241 and 259 ms instead of 233 and 247 ms; throttled: 440 and 403 instead of 426 and 444 ms.
  Dropped. The robot's lease status is a datagram, and still takes the primary.

Not tried: fewer probes on a throttled path during an alarm.

## Test

The expected failures `OpenThrottledPrimaryIssueTest.CrashStopsCommandsBriefly*`.
