"""Ends the wait of an `async with` block that has not noticed a failure."""

import asyncio
import gc
import inspect
import sys
import traceback
from collections.abc import Iterator
from types import FrameType
from typing import Any

# The least time in seconds from the failure to the cancellation.
_CLEANUP_TIMEOUT = 2
# The time in seconds after which a task that may be cleaning up no longer delays it. A block that
# only looks like a cleanup may keep motors running for this long.
_MAX_CLEANUP_TIMEOUT = 7
_CHECK_INTERVAL = 0.05


def _iterate_coroutines(task: asyncio.Task[Any]) -> Iterator[tuple[object, FrameType]]:
    """Yield each coroutine or async generator in which `task` is suspended, and its frame."""
    awaitable: Any = task.get_coro()
    while awaitable is not None:
        if inspect.iscoroutine(awaitable) and awaitable.cr_frame:
            yield awaitable, awaitable.cr_frame
            awaitable = awaitable.cr_await
        elif inspect.isasyncgen(awaitable) and awaitable.ag_frame:
            yield awaitable, awaitable.ag_frame
            awaitable = awaitable.ag_await
        else:  # The awaitable of a generator's step has no attribute for that generator.
            awaitable = next(filter(inspect.isasyncgen, gc.get_referents(awaitable)), None)


def _get_frames(task: asyncio.Task[Any]) -> set[FrameType]:
    return {frame for _, frame in _iterate_coroutines(task)}


def _get_position(task: asyncio.Task[Any]) -> list[tuple[object, int]]:
    """Return the `await` expressions at which `task` is suspended."""
    return [(frame.f_code, frame.f_lasti) for _, frame in _iterate_coroutines(task)]


def _is_handling_wrapper(task: asyncio.Task[Any], failure: Exception) -> bool:
    """Return whether `task` handles an exception that groups `failure` or was caused by it."""
    # A suspended coroutine has no attribute for the exception that it handles, but refers to it.
    coroutines = [coroutine for coroutine, _ in _iterate_coroutines(task)]
    pending = [value for value in gc.get_referents(*coroutines) if value is not failure]
    visited_ids: set[int] = set()
    while pending:
        error = pending.pop()
        if issubclass(type(error), BaseException) and id(error) not in visited_ids:
            visited_ids.add(id(error))
            pending += [error.__cause__, error.__context__]
            if sys.version_info >= (3, 11) and isinstance(error, BaseExceptionGroup):
                pending += error.exceptions
    return id(failure) in visited_ids


class BlockCanceller:
    """Cancels `task`, unless `failure` has reached it.

    A cleanup can learn of the failure in many ways, but its task then leaves the `await` at which
    the failure found it, or is new. So the cancellation waits while there is such a task.
    """

    def __init__(self, task: asyncio.Task[Any], failure: Exception) -> None:
        self._task = task
        self._failure = failure
        self._initial_frames = _get_frames(task)
        self._has_cancelled = False
        self._loop = task.get_loop()
        self._positions = {other: _get_position(other) for other in asyncio.all_tasks(self._loop)}
        self._notified_tasks: set[asyncio.Task[Any]] = set()
        self._deadline = self._loop.time() + _MAX_CLEANUP_TIMEOUT
        self._timer = self._loop.call_later(_CLEANUP_TIMEOUT, self._cancel_task)

    def record_raised_failure(self) -> None:
        """Call it in each task that gets the failure from a waiting call."""
        task = asyncio.current_task()
        if task is self._task:
            self._timer.cancel()
        elif task is not None:
            self._notified_tasks.add(task)

    def withdraw_cancellation(self) -> None:
        """Call it when the block exits."""
        self._timer.cancel()
        if sys.version_info >= (3, 11) and self._has_cancelled:
            self._task.uncancel()

    def _may_be_cleaning_up(self) -> bool:
        # A task that has handled the failure may have told a loop to clean up, which then stays at
        # its `await`. Unlike `exception`, `get_stack` does not mark an exception as retrieved.
        if any(not task.done() or not (task.cancelled() or task.get_stack())
               for task in self._notified_tasks):
            return True
        return any(_get_position(task) != self._positions.get(task)
                   for task in asyncio.all_tasks(self._loop))

    def _cancel_task(self) -> None:
        if _is_handling_wrapper(self._task, self._failure):
            return
        # Another task may have passed the failure on, as in asyncio.wait_for.
        reached_frames = {frame for frame, _ in traceback.walk_tb(self._failure.__traceback__)}
        if not reached_frames.isdisjoint(self._initial_frames | _get_frames(self._task)):
            return
        if self._loop.time() < self._deadline and self._may_be_cleaning_up():
            self._timer = self._loop.call_later(_CHECK_INTERVAL, self._cancel_task)
        else:
            self._has_cancelled = self._task.cancel()
