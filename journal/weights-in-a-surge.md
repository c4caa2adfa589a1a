# A driven robot's share after a surge

## The problem

After four takeovers on a full cell, driven video that fitted stayed at about 92% for seconds. Doubling the recovery of the usable weight
made control late where only driven robots overload a cell. Figures are simulated percentages missed, on 24 to 48 random cases per kind.
*Cell* is one cell of the surge scenario. *Tight* leaves the other robots little more than their sensor data. *Alone* has only driven robots, or those and a few others.

## Causes, from traces

1. The usable weight grew from its last value, which was 1 for a robot that had a limit before its takeover. That robot never got its weight. Nobody had suspected this.
2. A weight multiplied the growth of the limit, which is harmless at 1.3 MB/s and doubles a limit of 200 kB/s in 90 ms. So the weight had to recover slowly.
3. Where only a third of the traffic yields, reductions leave the queue near 25 ms. Senders took that for a longer route, ended their limits, and flooded the cell.
4. In a tight cell, the others' limits grew by half of themselves per second, as fast as a driven robot's.

## Changes

Each row adds to the previous one. The seeds differ between rows, so each cell has its own before and after.

| Change | Driven video in the last second | Control, alone |
| --- | --- | --- |
| A greater weight restarts the limit | Cell 7.4 to 4.9; random surges 8.8 to 0.7 | Identical |
| No usable weight. Growth is at most 0.6 to 0.7 of the limit per second, and a long queue halves the headroom | Cell 4.9 to 1.0 | 3.8 to 3.5 |
| A fall of the queue by 5 ms counts as an effect | Cell 1.6 to 0.14 | About the same |
| The headroom ends at a round trip of about 130 ms | None | 3.3 to 2.8; 3.0 before all changes |
| The greatest weight tolerates 11 ms more queue | Tight 1.1 to 0.14 | 2.8 to 2.8 |
| The small fall counts only for a weighted sender, or where the limit would end | Cell 0.25 to 0.19 | Not measured by itself |

The last row restores fairness: with the small fall everywhere, Jain's index at a shared tower fell from 0.986 to 0.980, and it is now 0.985.
The deep reduction before a limit's end is what shows every sender the base delay.

**That has a price in tight cells.** On new seeds, the final build missed 0.09% of the last second in 20 cells and in 80 random surges, and none of them over 0.5%.
Another 20 random surges had one with 11%. But 14 of 80 tight cells missed over 0.5% (mean 2.3%; before all changes 10 to 19%), against 3 of 80 (mean 0.3%) with the small fall everywhere.
Counting it up to a confidence of 2 did not help. A rule that has both is open.

## What failed

| Attempt | Result |
| --- | --- |
| Growth of 1.5 times the limit per second | Control, alone: 6.0 |
| Unbounded growth while the limit is 1.4 times the measured rate | 7.2, because that rate lags |
| No headroom at a steep onset | Control 4.1 to 3.2, but the slope is noisy, and a cell then missed 14% in its last second |
| Never end a limit within 1.5 s of a short queue | After a step of the delay, 18.9 instead of 8.3 |
| Never end it while the gateway announces overload | No gain: the announcers lose their confidence too |
| A deeper reduction or a longer drain after a weak effect | Twice the misses beside a TCP flow |
| Compete once the queue has reached no new low for 1.5 s | Beside a TCP flow 30.2 to 29.0, but cell 0.25 to 2.3 |

## Cost

A TCP flow that grows as fast as the robots yield looks like a surge, so robots compete with it later. With the small fall everywhere, the 16 s after its start
missed 30% instead of 27% in random cases. With the final rule, 8 robots miss 0.9% from 5 s after its start, against 0.1%.
In a cell that driven robots alone overload, the others lose more sensor data: 8.0% of all instead of 5.5%.
