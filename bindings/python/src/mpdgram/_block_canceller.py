"""Ends the wait of an `async with` block that has not noticed a failure."""

import asyncio
import sys
import traceback
from typing import Any

# The time in seconds for a cleanup, such as stopping the motors, that a ClosedError has started or
# that runs in a task which the block awaits.
_CLEANUP_TIMEOUT = 2


def _get_frames(task: asyncio.Task[Any]) -> set[object]:
    """Return the frame of each coroutine in which `task` is suspended."""
    frames: set[object] = set()
    coroutine: Any = task.get_coro()
    while frame := getattr(coroutine, "cr_frame", None):
        frames.add(frame)
        coroutine = coroutine.cr_await
    return frames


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
        # Another task may have passed the failure on, as in asyncio.wait_for.
        reached_frames = {frame for frame, _ in traceback.walk_tb(self._failure.__traceback__)}
        if reached_frames.isdisjoint(self._initial_frames | _get_frames(self._task)):
            self._has_cancelled = self._task.cancel()
