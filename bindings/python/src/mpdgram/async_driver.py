"""Drives an endpoint from an asyncio event loop."""

import asyncio
import os
from collections.abc import Callable
from typing import Any, TypeVar

from ._block_canceller import BlockCanceller
from ._library import open_descriptor
from .datagram import Datagram
from .endpoint import PROCESS_INTERVAL, Endpoint
from .errors import ClosedError
from .events import Connected, Event, Reset

_Value = TypeVar("_Value")


class AsyncDriver:
    """Drives `endpoint` inside an `async with` block, and closes it afterwards.

    `on_event` is called with every event. If it raises, the endpoint is aborted, and the waiting
    calls and the block raise that exception. Sends never block, so call them on `endpoint`.

    The driver queues nothing. A datagram stays in the library until a task takes it, so the
    deadline also holds for a slow reader, and cancelling a task loses no datagram.
    """

    def __init__(
        self, endpoint: Endpoint, on_event: Callable[[Event], object] | None = None
    ) -> None:
        self._endpoint = endpoint
        self._event_handlers = [] if on_event is None else [on_event]
        # The peer and epoch of each connection. Two overlap while a robot changes gateways.
        self._connections: set[tuple[int, int]] = set()
        self._waiters: list[asyncio.Future[None]] = []
        self._receiver_count = 0
        self._is_running = False
        self._failure: Exception | None = None
        self._block_task: asyncio.Task[Any] | None = None
        self._canceller: BlockCanceller | None = None
        self._yield_time = 0.0

    async def __aenter__(self) -> "AsyncDriver":
        self._loop = asyncio.get_running_loop()
        self._process_id = os.getpid()
        connections = self._endpoint.get_statistics().connections
        self._connections = {(connection.peer, connection.epoch) for connection in connections}
        # An abort closes the endpoint's own descriptor, whose number can then be reused at once.
        self._descriptor = open_descriptor(os.dup, self._endpoint.fileno())
        self._block_task = asyncio.current_task()
        self._is_running = True
        self._watch_descriptor()
        self._endpoint.add_shutdown_callback(self._handle_shutdown)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self._block_task = None
        if self._is_inherited():
            self._stop_driving()
            self._endpoint.abort()
            return
        if self._canceller is not None:
            self._canceller.withdraw_cancellation()  # The wait below raises the failure instead.
        try:
            if not self._endpoint.is_closed:
                self._endpoint.start_shutdown()
            await self._wait_until(lambda: not self._is_running)
        finally:
            self._stop_driving()
            await self._abort_in_thread()

    def __aiter__(self) -> "AsyncDriver":
        return self

    async def __anext__(self) -> Datagram:
        try:
            return await self.receive()
        except ClosedError:
            raise StopAsyncIteration from None

    async def receive(self) -> Datagram:
        """Wait for the next datagram. Raises ClosedError once the endpoint is closed."""
        self._receiver_count += 1
        try:
            if self._is_running and self._loop.time() >= self._yield_time:
                await asyncio.sleep(0)  # Other tasks also run if a datagram is always ready.
                self._yield_time = self._loop.time() + PROCESS_INTERVAL
            return await self._wait_until(self._endpoint.receive)
        finally:
            self._receiver_count -= 1

    async def wait_until_connected(self, peer: int | None = None) -> None:
        """Wait until there is a connection to `peer`, or by default to any peer."""
        await self._wait_until(
            lambda: any(peer in (None, connected_peer) for connected_peer, _ in self._connections)
        )

    async def wait_for_event(self, *event_classes: type[Event], peer: int | None = None) -> Event:
        """Wait for the next event of one of `event_classes`, about `peer` or any peer."""
        matches: list[Event] = []

        def record_match(event: Event) -> None:
            if isinstance(event, event_classes) and peer in (None, event.peer):
                matches.append(event)

        self._event_handlers.append(record_match)
        try:
            return (await self._wait_until(lambda: matches))[0]
        finally:
            self._event_handlers.remove(record_match)

    async def _wait_until(self, get_value: Callable[[], _Value | None]) -> _Value:
        """Call `get_value` now and after each call of `process`, until its value is true."""
        while self._failure is None:
            if value := get_value():
                return value
            if not self._is_running:
                raise ClosedError("the driver is not running")
            waiter = self._loop.create_future()
            self._waiters.append(waiter)
            try:
                await waiter
            finally:
                if waiter.cancelled() and waiter in self._waiters:
                    self._waiters.remove(waiter)
        if self._canceller is not None:
            self._canceller.record_raised_failure()
        raise self._failure

    async def _abort_in_thread(self) -> None:
        """Poll the thread, which cannot wake a loop whose copy a forked child has closed."""
        thread = self._endpoint._start_abort()
        cancellation = None
        while thread.is_alive():
            try:
                await asyncio.sleep(PROCESS_INTERVAL)
            except asyncio.CancelledError as error:
                if self._failure is None:
                    raise
                cancellation = error  # Whoever handles the failure may open the endpoint again.
        if cancellation is not None:
            raise cancellation

    def _is_inherited(self) -> bool:
        """Return true in a forked child, which shares the loop's epoll instance with its parent."""
        return os.getpid() != self._process_id

    def _watch_descriptor(self) -> None:
        if self._is_running and not self._is_inherited():
            self._loop.add_reader(self._descriptor, self._drive_endpoint)

    def _drive_endpoint(self) -> None:
        if not self._is_running or self._is_inherited():
            self._stop_driving()
            return
        try:
            self._endpoint.process()
            for event in iter(self._endpoint.poll_event, None):
                self._dispatch_event(event)
            has_unread_output = self._receiver_count == 0 and self._endpoint.wait_until_readable(0)
        except ClosedError:
            has_unread_output = False
        self._wake_waiters()
        if self._endpoint.is_closed:
            self._stop_driving()
        elif has_unread_output:
            # A datagram that no task takes keeps the descriptor readable. Avoid a busy loop.
            self._loop.remove_reader(self._descriptor)
            self._loop.call_later(PROCESS_INTERVAL, self._watch_descriptor)

    def _handle_shutdown(self) -> None:
        if self._is_running:
            self._loop.call_soon_threadsafe(self._drive_endpoint)

    def _dispatch_event(self, event: Event) -> None:
        if isinstance(event, Connected):
            self._connections.add((event.peer, event.epoch))
        elif isinstance(event, Reset):
            self._connections.discard((event.peer, event.epoch))
        try:
            for handle_event in self._event_handlers:
                handle_event(event)
        except Exception as error:
            self._failure = error
            self._endpoint._start_abort()
            if self._block_task is not None:
                self._canceller = BlockCanceller(self._block_task, error)

    def _wake_waiters(self) -> None:
        waiters, self._waiters = self._waiters, []
        for waiter in waiters:
            if not waiter.cancelled():
                waiter.set_result(None)

    def _stop_driving(self) -> None:
        if self._is_running:
            self._is_running = False
            if not self._is_inherited():
                self._loop.remove_reader(self._descriptor)
            os.close(self._descriptor)
            self._wake_waiters()
