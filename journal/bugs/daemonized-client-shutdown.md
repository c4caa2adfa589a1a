# A forked child's shutdown was silent, or stopped its parent

## Found by

Models that tested the client libraries.

## Symptom

1. A child used its parent's client and closed it. It got no outcomes and no `Reset`, and a `select` on the descriptor never returned.
2. A child that left an inherited `async with AsyncDriver` block made its parent hang.

## Cause

1. `close` dropped the client in every process but the one that had opened it.
2. Both processes share the loop's epoll instance, from which the child removed the driver's descriptor. The end of the child's
   `asyncio.run` also removes the loop's wake-up socket, so the parent never woke from `asyncio.to_thread`.

## Fix

1. `close` is orderly in the process that last called `process` or a send. A child still leaves the sockets and the epoll
   instance unchanged, because a parent that goes on after its child has sent once would otherwise receive nothing more.
2. An inherited driver stops without changing the loop. The driver polls the thread that aborts its endpoint.

## Test

`test_daemonized_client_reports_outcomes_at_shutdown`, `test_descriptor_of_daemonized_client_signals_its_shutdown` and
`test_child_leaves_inherited_async_driver_to_its_parent`.

## Cost

One `getpid` for each such call. An application's own `asyncio.to_thread` still has asyncio's problem.
