"""Ends the wait of an `async with` block that has not noticed a failure."""

import asyncio
import gc
import sys
import traceback
from collections.abc import Iterator
from typing import Any

# The time in seconds for a cleanup, such as stopping the motors, that a ClosedError has started or
# that runs in a task which the block awaits.
_CLEANUP_TIMEOUT = 2


def _iterate_coroutines(task: asyncio.Task[Any]) -> Iterator[Any]:
    """Yield each coroutine in which `task` is suspended."""
    coroutine: Any = task.get_coro()
    while getattr(coroutine, "cr_frame", None):
        yield coroutine
        coroutine = coroutine.cr_await


def _get_frames(task: asyncio.Task[Any]) -> set[object]:
    return {coroutine.cr_frame for coroutine in _iterate_coroutines(task)}


def _is_handling_wrapper(task: asyncio.Task[Any], failure: Exception) -> bool:
    """Return whether `task` handles an exception that groups `failure` or was caused by it."""
    # A suspended coroutine has no attribute for the exception that it handles, but refers to it.
    pending = [value for value in gc.get_referents(*_iterate_coroutines(task))
               if value is not failure]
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
    """Cancels `task` after _CLEANUP_TIMEOUT, unless `failure` has reached it."""

    def __init__(self, task: asyncio.Task[Any], failure: Exception) -> None:
        self._task = task
        self._failure = failure
        self._initial_frames = _get_frames(task)
        self._has_cancelled = False
        self._timer = task.get_loop().call_later(_CLEANUP_TIMEOUT, self._cancel_task)

    def record_raised_failure(self) -> None:
        """Call it in each task that gets the failure from a waiting call."""
        if asyncio.current_task() is self._task:
            self._timer.cancel()

    def withdraw_cancellation(self) -> None:
        """Call it when the block exits."""
        self._timer.cancel()
        if sys.version_info >= (3, 11) and self._has_cancelled:
            self._task.uncancel()

    def _cancel_task(self) -> None:
        if _is_handling_wrapper(self._task, self._failure):
            return
        # Another task may have passed the failure on, as in asyncio.wait_for.
        reached_frames = {frame for frame, _ in traceback.walk_tb(self._failure.__traceback__)}
        if reached_frames.isdisjoint(self._initial_frames | _get_frames(self._task)):
            self._has_cancelled = self._task.cancel()
