# O5: robots return to a gateway that still loses packets

## Found by

A model that ran `FaultyGatewayTest` with other seeds.

## Symptom

In 5 of 48 runs, a gateway with 20% loss got two to six robots within 5 s, where it should get one every 15 s.

## Cause

The robot that tried the gateway was judged after 8 datagrams. If it had lost none, the failure ended, and others followed it. If it had lost
one, it was sent away without counting as a failure, so the next trial followed after 4 s.

## Fix

While a direction fails at the gateway, a new connection can confirm that at any time, and otherwise counts only after 50 datagrams.
None of 72 runs then had a second trial.

## Test

`FaultyGatewayTest.LosesItsRobotsWithinFiveSecondsAndRegainsThemAfterRepair`, with outbound loss.

## Cost

A repaired gateway is cleared later: after 1 s at 50 datagrams per second, and 10 s at 5.
