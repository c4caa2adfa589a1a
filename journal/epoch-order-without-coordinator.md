# Epochs cannot always increase without a coordinator

An application behind two gateways saw a lower epoch after a robot had started with its clock ahead, lost its disk, and started again at another gateway. This was listed as a bug.
It has no fix within the design's constraints.

## Model

1. A robot may lose its disk between two starts.
2. Gateways share no state, and any of them may be unreachable.
3. A robot that reaches one gateway connects within a bounded time. Failover and the fleet's start depend on this.
4. Clocks may be wrong.

The goal is that each connection has a greater epoch than all of the robot's earlier ones.

## No protocol meets it

Take a start without a disk that reaches only a gateway which has never seen the robot. By 1 and 2, neither party has any state from earlier connections, so all that they observe
is their two clocks, `r` and `g`, and their random numbers. By 3 they choose an epoch. Let `f(r, g)` be its median. Such starts are independent, so if one has a median that is not below a later
one's, the later epoch fails to exceed the earlier with a probability of at least 1/4. Give each start below its own gateway.

**If both clocks can be wrong,** two starts can read the same `r` and `g`, and the goal needs `f(r, g) < f(r, g)`.

**If at most one clock is wrong, at one of two starts,** take any `D > 2` and three histories:

| History | First start | Second start | The goal needs |
| --- | --- | --- | --- |
| No wrong clock | At `T + 1` | At `T + 2` | `f(T + 1, T + 1) < f(T + 2, T + 2)` |
| A gateway is behind | At `T + 2` | At `T + D`, and the gateway reads `T` | `f(T + 2, T + 2) < f(T + D, T)` |
| The robot is ahead | At `T`, and the robot reads `T + D` | At `T + 1` | `f(T + D, T) < f(T + 1, T + 1)` |

The three inequalities form a cycle. The parties cannot tell the second history's second start from the third's first. The same holds with the roles exchanged, so a rule survives a clock that is
behind or one that is ahead, but not both. The implementation survives the first, which a dead battery causes.

## What a fix would have to give up

| Assumption | Fix | Price |
| --- | --- | --- |
| 1 | A counter in the robot's hardware | Not on all robots, and replaced with the board |
| 2, 3 | Store each reservation of epochs at a majority of the gateways, and read a majority at a start without a disk | That is a coordinator. With two regions, the loss of one keeps such robots offline |
| 3, 4 | Take the median of three clocks | A start needs two gateways, and two wrong clocks still break it |
| 4 | Always use the gateway's clock | A gateway that boots in 1970 or in the future breaks it for all of its robots |

Asking every reachable gateway before the first connection would close one further case, in which the earlier gateway is up again. It delays each such start by a timeout whenever a gateway is down,
and guarantees nothing more. It was not built.

## What holds

Each receiver's order holds regardless: a gateway rejects an epoch that does not exceed its own record. The limit concerns only the comparison of epochs from different gateways, and the new connection
begins with `Connected`. `ClockEpochTest.LowerEpochAfterClockWasAheadIsRaisedAtEarlierGateway` shows both the limit and that.
