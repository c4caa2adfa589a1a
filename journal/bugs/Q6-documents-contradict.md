# Q6: the documents contradicted each other

## Found by

A model that listed the promises.

## Symptom and fix

| Subject | Now |
| --- | --- |
| A driven robot's wait for a confirmation | At most 8 ms. Not waiting would break the 99% after a path's death |
| Loss in a planned move | See [W4](W4-planned-move-loss.md) |
| Whether a send blocks | An endpoint's never does. A client's waits at most `reply_timeout` |
| A client's channels | All except 255 |
| Whole batches | They are admitted whole. The rest of a started one is refused only if it cannot arrive |
| `unknown` | Also each outstanding send of a client whose daemon crashes |
| `delivered` behind a daemon | The stronger promise: a proven read, unless `trust_network` is set |
| Rate limits | Also a robot's share of a worker, without which one robot harms the others |
| Moves of a driven robot | Never for balance |
| The 99% after a path's death | The table in the guarantees is the only list of exceptions |
| Where the services write | Also `/dev/shm` |
| A robot's worker | The stronger promise: the same under all of a gateway's keys ([A10](A10-worker-split-by-key.md)) |
| The interruption of commands | The measurements have the current figure. |

## Test

None; only documents changed.
