# Logs state their facts

## Problem

`reconcile` and `events` reconstructed what the writer had known: which segments follow each other (by name within a directory), which
belong to one process (by overlapping times), which keys are one gateway's (by directory), whether a log is an operator's (by `gateway-N`),
and whether a series has an end (by the modification time of `next-segment-WORKER`). Each rule failed for some archive, and each repair added a rule:
`N-missing-series-causes-contradiction`, `N-shared-log-directory-merges-gateways`, `N-operator-run-with-fewer-gateways`, `N-previous-key-*`,
`W12-crash-without-segment` and `N-crash-listed-at-start` in `bugs/`. Five known issues were left.

## Decision

Each segment starts with a writer record: run, keys, operator or not, previous segment, and the preceding run if it crashed. The file `last-run`
has a run's start and orderly end. The tools use a location only as a label.

| Question | Option | Result |
| --- | --- | --- |
| Where | In the header | Not built. Damage to the header loses the whole segment; damage to a frame of its own only makes it an old-style segment |
| | A new record type | Not built. All eight types are used, and an event is already skippable by its sizes |
| Start of a process | A segment per worker at each start | Not built. Four syncs per worker, and it does not show a crash whose segment was archived |
| | `last-run`, and one segment after a crash | Chosen. One more sync per orderly exit |
| Which workers exist | A manifest of each series' next index | Not needed. One worker has all connections of a robot in a run, so a lost connection lies in one chain of segments before the crash and one after it. The stated crash shows that no run is between them |
| A segment without a trailer | A crash if it is the original file | Built and removed: a backup written over an earlier segment gave `acknowledged_but_missing`. Only the next start's trailer now supports a contradiction |
| An emptied segment | A contradiction, by its name's position | Removed. It is reported as corruption, with the same exit status |
| A connection that the sender's log lacks | Locate it between two crashes | Removed. A row of count 0 is true in any case, and its deliveries are `received` |
| Send identifiers | Start each client's span at 0 unless the segments are complete | Not built. A client with no record in the inputs still finds another's row |
| | Keep them for live logs and operators | Rejected. A stalled disk hides a new client, and no segment shows that a later takeover had the same epoch |
| | A client instance in the three APIs | Not built. An outcome's sequence number already finds its row |
| | `first_send_id` only for a complete, closed connection; `client` and `client_send_id` always | Chosen |

## Evidence

`SubsetTest` makes random histories with crashes, failed commits, rotations, restores, live copies and changing worker counts, and reconciles 40 subsets of each in one
directory. CI runs 20 seeds. 1,500 seeds gave no wrong answer, and showed one omission, now fixed: no row for first datagrams that both ends had lost. Each of six
mutations of the rules fails 4 to 17 of 20 seeds; one of them only after live copies were added.

`reconcile` and `timeline` lost about 300 lines, and `log` gained about 170.

## Cost

- About 80 bytes per segment, in the block of its first commit.
- Lost synced writes at a crash show as `unverified` until the receiver has restarted. A whole connection that an operator's disk has lost stays `unverified`.
- In older logs, a crash is listed per link, and per group of workers whose segments overlap (per worker was tried, and was a regression for a testing model), a segment without a connection has no robot, and a connection that was lost whole is `unverified`.
- Rows of clients that alternate are no longer merged.
