"""Ends the wait of an `async with` block without interrupting a cleanup."""

import asyncio
import sys
from typing import Any

_CHECK_INTERVAL = 0.01
# Other tasks may be unrelated to the block, so they defer the cancellation only this often.
_MAX_DEFERRAL_COUNT = 200


def _get_await_position(task: asyncio.Task[Any]) -> list[tuple[object, int]]:
    """Return the code and the instruction offset of each coroutine in which `task` is suspended."""
    position: list[tuple[object, int]] = []
    coroutine: Any = task.get_coro()
    while frame := getattr(coroutine, "cr_frame", None):
        position.append((frame.f_code, frame.f_lasti))
        coroutine = coroutine.cr_await
    return position


def _get_await_positions() -> dict[asyncio.Task[Any], object]:
    return {task: _get_await_position(task) for task in asyncio.all_tasks()}


class BlockCanceller:
    """Cancels `task` when it waits where it did at the construction, the time of a failure.

    A task that waits elsewhere may have noticed the failure, and be stopping the motors in a
    `finally` clause. That also applies to the other tasks, to which a cancellation can propagate.
    """

    def __init__(self, task: asyncio.Task[Any]) -> None:
        self._task = task
        self._initial_positions = self._positions = _get_await_positions()
        self._check_count = 0
        self._has_cancelled = False
        self._timer = task.get_loop().call_later(_CHECK_INTERVAL, self._check_tasks)

    def withdraw_cancellation(self) -> None:
        """Call it when the block exits."""
        self._timer.cancel()
        if sys.version_info >= (3, 11) and self._has_cancelled:
            self._task.uncancel()

    def _check_tasks(self) -> None:
        previous_positions, self._positions = self._positions, _get_await_positions()
        self._check_count += 1
        moved_tasks = [task for task, position in self._positions.items()
                       if position != self._initial_positions.get(task)]
        # The result of a task that has just ended may not have reached the block yet.
        is_settled = not moved_tasks and self._positions == previous_positions
        is_overdue = self._check_count > _MAX_DEFERRAL_COUNT
        if is_settled or (is_overdue and self._task not in moved_tasks):
            self._has_cancelled = self._task.cancel()
        else:
            self._timer = self._task.get_loop().call_later(_CHECK_INTERVAL, self._check_tasks)
