# The C API and the Python package

## Problem

Robots run C, C++ and Python. The bindings must keep the deadline promise, survive library upgrades
and cost little per datagram. Figures are from a loaded 32-core AMD EPYC virtual machine.

## C: initializer macros, not "zero means default"

Zero as the default would allow plain designated initializers. It was rejected: a relay passes
`remaining_lifetime_ns` on as `lifetime_ns`, and a remainder of 0 would have become 150 ms. Path
priority 0 and a stated clock error of 0 are meaningful too.

## Python: ctypes

A CPython extension or cffi would need a compiler or another package in every environment; neither
was built. With ctypes, a send and a receive together add 5 to 8 µs to the C++ cost. At a robot's 200
datagrams per second that is about 0.1% of a core, so it was not optimized further.

ctypes silently truncates integers, so `channel=300` would have become channel 44. Send options are
packed with `struct`, which checks ranges (0.4 µs), and other integers are checked explicitly.

`ctypes.CDLL` releases the global interpreter lock during a call, and `ctypes.PyDLL` does not. The
time until `mpdgram_process` returns to Python, over 300 calls beside one busy Python thread:

| Loader | Median | p90 | p99 |
| --- | --- | --- | --- |
| `CDLL` | 30 µs | 6.5 ms | 9.3 ms |
| `PyDLL` | 31 µs | 0.3 ms | 1.4 ms |

In `receive`, that delay would follow the deadline check. Calls that never block therefore use
`PyDLL`, and opening and destroying use `CDLL`.

## asyncio: no queue

Filling an `asyncio.Queue` from a reader callback would hand late datagrams to a slow task, after
the log had recorded them as delivered. The awaiting task calls `receive` itself instead. An unread
datagram then keeps the descriptor readable, so while no task is receiving, the driver processes at
most once per millisecond.
