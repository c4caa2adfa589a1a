# On links that reorder, an observer lost datagrams in most moves

## Found by

A model that followed other reviews' leads.

## Symptom

With delays of 10 to 14 ms and no loss, an observer lost 41 datagrams in the first 0.5 s of 17 drains.

## Cause

A connection learns that its path reorders by losing an overtaken datagram. Only a driver's new link inherited that knowledge, and the path's rates, from its old one.

## Fix

Whenever a robot appears at an idle link, that link inherits from the operator's busy one. This covers observers, and a switch to a robot at another gateway. A busy link keeps its own estimates.
The same drains lose nothing. In 32 simulated runs with 20 observers each, 1 datagram was lost instead of 296.

A tolerance for every path without a history would also cover an operator's first connection. It was not built: it would delay the successors of each lost command on links that never reorder.

## Test

`ObserverTest.LosesNothingInPlannedMovesOnLinkThatReorders`.
