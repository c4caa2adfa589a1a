# The `forwarded` outcome

## The problem

A plain UDP socket cannot confirm a read, so its datagrams may no longer be `delivered`. If they were simply `unknown` and unlogged, every
default installation would look degraded, and `reconcile` would resolve nothing.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The sender's outcome | `unknown` with `is_forwarded` | A fourth outcome breaks the promise of three, and every `switch` of an existing program |
| The `unknown` counter | It excludes `forwarded`, which has its own | Users' alerts on it would fire for healthy fleets |
| The relay's "arrived here, unknown on the second leg" | `Disposition::relayed`, without a log record | It shared a value with unobserved sockets. As `forwarded`, a datagram that the second leg lost would count as a success |
| Several receivers of one datagram | `delivered`, else `forwarded`, else the rest | |
| The log record | Type 0 with a tag bit, in format 4 | The three type bits have no free value. Older readers refuse format 4, so none takes it for a delivery |

## The report

The first encoding cycled through three run lengths: delivered, unconfirmed, forwarded. It passed every unit test. A simulated takeover then had two
uplink channels of 500 datagrams per second each, one with a plain socket. Their datagrams alternate, so a report of 96 entries covered 64 datagrams, and
a full report was continued only after 100 ms. The backlog grew until outcomes timed out.

| Encoding | Datagrams per report, at worst | Forwarded datagrams that were reported so, in 5 seeds |
| --- | --- | --- |
| Three run lengths in turn | 64 | 30 to 82% |
| Entries with a run or seven kinds, and the rest of a full report right after its acknowledgement | 672 | All, at twice that rate |

The two changes were not measured separately. The limit is now 672 alternating datagrams per round trip. A receiver also uses that encoding for more than 96 runs of
the other kinds, which an unread channel beside a read one causes.
