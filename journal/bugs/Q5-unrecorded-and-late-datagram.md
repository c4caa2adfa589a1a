# A `delivered` datagram was in no record, and one was seen 0.7 s late

## Found by

Models that tested the UDP channels and the Python package, once each, in runs that also killed and paused the applications.

## Result

Both repeat, and both arise in the application after `receive` has made its decision. A Python client read the clock before and after each
`receive`, and then wrote its record, at up to 4,000 datagrams per second.

| Fault | Observed |
| --- | --- |
| 150 pauses of 0.7 s | 3 of 168,588 datagrams were seen 0.7 s late. Each had a pause between the two readings, and no call that began after a deadline returned its datagram |
| 150 kills | 4 datagrams were `delivered` without a record. Each was the one after a killed reader's last record |

The original fault run was repeated 8 times, 3 of them with its seed. All 338,836 `delivered` datagrams had a record, through 214 kills of applications.

## Fix

None is possible: a signal can come between any check in the library and the application's next instruction. An application that acts on a datagram later
has its `remaining_lifetime`.

## Test

`test_outcomes_are_exact_when_the_receiver_is_killed` has a reader that is killed right after `receive`.
