# Two targets were missed on their own seeds

## Found by

The public targets. Neither is a regression of the mean.

## Measurements

Simulated, with standard errors:

| Target | Limit | Its seed at fbda4e4f | New seeds | Mean at b2eb466a | Mean at fbda4e4f |
| --- | --- | --- | --- | --- | --- |
| `loss-per-death-framed`, datagrams lost per death at the gateway's end | At most 5.2 | 5.265 | 20 | 4.93 ± 0.05 | 4.92 ± 0.05 |
| `shared-tower`, Jain's index | At least 0.98 | 0.971 | 30 | 0.9879 ± 0.0006 | 0.9877 ± 0.0005 |

Both builds miss each limit on some of the new seeds: their worst runs have 5.28 and 5.29, and 0.979. Nothing was tuned to these seeds.
The second is met again since the [fix for `normal` traffic](N-low-frames-displace-normal.md), by chance. The first is still missed.
