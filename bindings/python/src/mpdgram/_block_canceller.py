"""Ends the wait of an `async with` block that has not noticed a failure."""

import asyncio
import sys
from typing import Any

# The time in seconds for a cleanup, such as stopping the motors, that a ClosedError has started or
# that runs in a task which the block awaits.
_CLEANUP_TIMEOUT = 2


def _get_await_position(task: asyncio.Task[Any]) -> list[tuple[object, int]]:
    """Return the code and the instruction offset of each coroutine in which `task` is suspended."""
    position: list[tuple[object, int]] = []
    coroutine: Any = task.get_coro()
    while frame := getattr(coroutine, "cr_frame", None):
        position.append((frame.f_code, frame.f_lasti))
        coroutine = coroutine.cr_await
    return position


class BlockCanceller:
    """Cancels `task` after _CLEANUP_TIMEOUT, unless the failure has reached it."""

    def __init__(self, task: asyncio.Task[Any]) -> None:
        self._task = task
        self._initial_position = _get_await_position(task)
        self._is_failure_raised = False
        self._has_cancelled = False
        self._timer = task.get_loop().call_later(_CLEANUP_TIMEOUT, self._cancel_task)

    def record_raised_failure(self) -> None:
        """Call it in each task that gets the failure from a waiting call."""
        self._is_failure_raised = True
        if asyncio.current_task() is self._task:
            self._timer.cancel()

    def withdraw_cancellation(self) -> None:
        """Call it when the block exits."""
        self._timer.cancel()
        if sys.version_info >= (3, 11) and self._has_cancelled:
            self._task.uncancel()

    def _cancel_task(self) -> None:
        # If another task has passed the failure on, as in asyncio.wait_for, the block has moved.
        if not self._is_failure_raised or _get_await_position(self._task) == self._initial_position:
            self._has_cancelled = self._task.cancel()
