# Overloaded gateways share their capacity slightly unevenly (open)

`GatewayLoadTest.DegradesVideoEvenlyAndMovesNobodyIfNoGatewayHasSpareCapacity` required a Jain index of 0.99 and no move, on one seed.
It failed after the wire format and the cost of a simulated handshake had changed. The seed had been lucky:

| Build, seeds 1 to 16 | Index | Seeds under 0.99 | Seeds on which the gateway's robot count changes |
| --- | --- | --- | --- |
| fbda4e4f | 0.977 to 0.992 | 13 | 2, by 1 |
| d90669a2 | 0.979 to 0.993 | 12 | 5, by 1 or 2 |

Sixteen seeds do not show whether the moves have become more frequent. The test now runs six seeds. It keeps the old limits as an expected
failure, and requires a mean index of 0.98 and at most three moves. The cause has not been investigated; balancing by load replaces that code.
