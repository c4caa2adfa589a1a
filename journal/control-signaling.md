# Keeping the two path tables equal under loss

## Problem

At 5% loss, robot and gateway must agree on subflows, addresses and priorities within 1 s, for every
one of thousands of changes. RFC 9897 defines MP_CONFIRM but no timer, and its MP_PRIO applies only
to the subflow that carries it.

## Retransmission schedule

Measured with `ControlLossTest.Tables*` (one seed, virtual time): three paths of 9, 22 and 35 ms one
way with 5 ms jitter, and a random join, removal, priority change, address change or rebinding every
0 to 1 s. Only the constants of `RetransmissionTimer` differ between the rows. The figure is the
longest time that the tables differed.

| First interval | Backoff | 5% loss, 5,000 changes | 30% loss, 2,000 changes |
| --- | --- | ---: | ---: |
| 1 s, as in the reference implementation | after 8 transmissions | 2,538 ms | 6,012 ms |
| 200 ms, DCCP's default RTT | at once | 1,425 ms | 5,697 ms |
| 1.5 RTT within 30 to 100 ms | at once | 297 ms | 1,849 ms |
| **1.5 RTT within 30 to 100 ms** | **after 8 transmissions** | **235 ms** | **480 ms** |

A later change to MTU probing shifted the random draws, and the last row became 274 ms and 360 ms; so
differences of that size are noise. The short interval alone meets the target. Delaying the backoff matters only at high loss, and costs
a few packets of about 100 bytes, so it was chosen too.

## What failed

- **Confirming on the arrival subflow, and retransmitting only on responsive ones.** With one path
  working only up and the other only down, a message never got through when "responsive" was
  misjudged (seen against a temporary stand-in for the data plane). Now every third transmission uses
  an unresponsive subflow, and a repeated confirmation takes a random one.
- **Sending a join's Response to the source of the latest Request.** Found by reasoning while writing
  the test for raced copies: a copy that always arrives first attracts every Response, and the real
  Request is then a duplicate. Each source now gets a Response with its own Init Cookie, and the echo
  selects the route.

A versioned snapshot of the whole table in a private option was considered and not built: the RFC's
options meet the target with one addition, the Subflow Number before MP_PRIO.
