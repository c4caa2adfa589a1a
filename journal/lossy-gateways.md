# Leaving a gateway that loses 2%

## Problem

A gateway's uplink *failed* from a mean loss of 4.5%, and *worked* below 2%, so robots stayed in a zone that lost 2%. Lower thresholds would not do, because
carriers lose that much at all gateways. Robots that sent 10 datagrams per second needed over 40 s to leave 6%, and one unaffected robot kept five others.

## Options

| Option | Assessment |
| --- | --- |
| Lower thresholds | Not built: 1% at one gateway and 3% at another must differ, and 1.9% and 2.1% must not |
| Robots make offers while their gateway has any loss, as for other faults | Not built: a fleet with 1% of loss would make a handshake per robot every 2 s for ever |
| **The gateway states an estimate with its error, and another one compares** | Chosen |

A rise of the loss causes offers for one second. They continue only while robots leave, so a common loss costs each robot about one declined handshake.
The first departure is also what makes the gateway avoid robots for balance, and report the service as failing.

The estimate must be the loss that the gateway adds for everybody:

- Each robot counts with at most what the previous mean explains. That converges to the majority's loss, although some robots have bad links.
- About as many robots must be affected as that mean predicts.
- The offering gateway states its lowest estimate of the last second, and the other one compares its highest. A loss that begins or ends everywhere then moves nobody.
- The memory covers 2,000 datagrams, within 0.75 to 4 s, so sparse traffic gets more time.

## Results

Simulated. With 300 robots, of which 18 are driven, and 2% of loss at two of six gateways, the fleet's misses are back at the path loss 3 to 3.5 s after the onset (three seeds).
Robots also left with 1% of loss on all links, with 13% of them on links that lose 8%, at 10 datagrams per second, for downlink loss, and with three workers (two seeds each).
Common losses of 1.5 to 8%, in episodes or bursts or for a third of the robots, caused as many moves as the earlier design, to within two (eight runs).
About 12 robots left 6% of loss within 2.1 to 2.9 s at 25 datagrams per second, and within 2.6 to 5.6 s at 10 (20 seeds; one above 5 s). A common loss of 3% moved nobody in 16 runs.
If half of 24 robots lost 20%, one of 16 runs had 16 moves. The rule tolerates one spared robot, and such a small gateway can have no more by chance.

## What failed

- An outage of 60 ms every 4 s averaged to 1% in the long memory. A loss must now remain without its two worst intervals.
- Two robots without loss counted as affected for seconds, because of single earlier losses. The threshold now grows with the expected count, and
  the allowance for chance no longer adds to the one spared robot.
- A gateway with downlink loss took a robot for balance before it had noticed. Offers for balance now carry the loss too.
