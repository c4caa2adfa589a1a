"""Claims that need the real clock.

A process test asserts only safety and eventual progress. One that also limits a time, a loss or a
count of reconnects does so through the `real_time` fixture. `pytest --real-time` runs only those
tests and checks their limits; scripts/test.sh does so in the release build, with idle cores.
"""

import threading
import time
import warnings
from typing import NamedTuple

TICK_S = 0.005
# Every limit of the tests allows for a shorter stall.
MIN_STALL_S = 0.1


class Stall(NamedTuple):
    """An interval of time.monotonic in which the host did not run the tests."""

    start: float
    end: float


class RealTimeChecks:
    """Measures the stalls of the host from its creation, and allows for exactly those."""

    def __init__(self, is_enabled: bool) -> None:
        self.is_enabled = is_enabled
        self._stalls: list[Stall] = []
        self._tick_time = time.monotonic()
        self._lock = threading.Lock()
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._measure_stalls)
        self._thread.start()

    def close(self) -> None:
        self._is_closed.set()
        self._thread.join()

    def list_stalls(self) -> list[Stall]:
        with self._lock:
            now = time.monotonic()
            if now - self._tick_time >= MIN_STALL_S:
                self._stalls.append(Stall(self._tick_time, now))
            self._tick_time = now
            return list(self._stalls)

    def check_count(self, count: int, limit: int, description: str, per_stall: int = 1) -> None:
        """Requires at most `limit` events, and `per_stall` more for each stall."""
        stalls = self.list_stalls()
        assert not self.is_enabled or count <= limit + per_stall * len(stalls), (
            f"{count} {description}, but at most {limit} expected; {stalls=}")

    def check_condition(self, is_true: bool, description: str, max_stall_s: float = 0) -> None:
        """Requires `is_true`, unless the host has stalled for more than `max_stall_s` in total."""
        if self.is_enabled and not is_true:
            stall_s = sum(stall.end - stall.start for stall in self.list_stalls())
            message = f"expected: {description}; the host stalled for {stall_s:.3f} s"
            assert stall_s > max_stall_s, message
            warnings.warn(message, stacklevel=2)

    def check_duration(self, start_time: float, limit_s: float, description: str) -> None:
        """Requires that the host has run for less than `limit_s` since `start_time`."""
        duration_s = time.monotonic() - start_time
        stall_s = sum(stall.end - max(stall.start, start_time) for stall in self.list_stalls()
                      if stall.end > start_time)
        assert not self.is_enabled or duration_s - stall_s < limit_s, (
            f"{description} took {duration_s:.3f} s, of which the host stalled for {stall_s:.3f} s")

    def check_losses(self, send_times: list[float], limit: int, lifetime_s: float) -> None:
        """Requires at most `limit` losses, apart from those within `lifetime_s` of a stall."""
        stalls = self.list_stalls()
        unexplained_times = [
            send_time for send_time in send_times
            if not any(start - lifetime_s <= send_time <= end + lifetime_s for start, end in stalls)
        ]
        assert not self.is_enabled or len(unexplained_times) <= limit, (
            f"the datagrams sent at {unexplained_times} were lost; {stalls=}")

    def _measure_stalls(self) -> None:
        while not self._is_closed.wait(TICK_S):
            self.list_stalls()
