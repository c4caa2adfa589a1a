"""The operations that robots and gateways have in common."""

import os
import select
import threading
import time
import weakref
from collections.abc import Callable
from ctypes import POINTER, byref, c_void_p, sizeof
from typing import Any, NoReturn, TypeVar

from . import _structs as structs
from ._library import (
    NANOSECONDS_PER_SECOND,
    STATUS_OK,
    blocking_library,
    check_status,
    check_uint32,
    decode_text,
    library,
)
from .datagram import Datagram
from .enums import Priority, RefusalReason
from .errors import ClosedError, RefusedError, WouldBlockError
from .events import Event, decode_event
from .keys import Peer, PublicKey
from .statistics import SendRate, Statistics, decode_send_rate, decode_statistics

_Self = TypeVar("_Self", bound="Endpoint")

# The time in seconds between calls of `process` while unread output keeps the descriptor readable.
PROCESS_INTERVAL = 0.001

_endpoints: "weakref.WeakSet[Endpoint]" = weakref.WeakSet()


def _replace_locks() -> None:
    """A forked child lacks the threads that may have held the locks."""
    for endpoint in _endpoints:
        endpoint._lock = threading.RLock()


os.register_at_fork(after_in_child=_replace_locks)


class Endpoint:
    """The base class of Robot and Gateway. It is thread-safe. The application drives it:

        while True:
            endpoint.process(timeout=None)
            for datagram in iter(endpoint.receive, None): ...
            for event in iter(endpoint.poll_event, None): ...

    Times and durations are in seconds. Leaving a `with` block calls `close`.
    """

    def __init__(self, handle: c_void_p) -> None:
        self._handle: c_void_p | None = handle
        self._finalizer = weakref.finalize(self, blocking_library.mpdgram_destroy, handle)
        self._shutdown_callbacks: list[Callable[[], object]] = []
        # Guards the handle, the reusable structures below and the memory that the library lends.
        self._lock = threading.RLock()
        self._datagram = structs.mpdgram_datagram(struct_size=sizeof(structs.mpdgram_datagram))
        self._event = structs.mpdgram_event(struct_size=sizeof(structs.mpdgram_event))
        self._send_result = structs.mpdgram_send_result()
        _endpoints.add(self)

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def fileno(self) -> int:
        """Return a descriptor that is readable while process, receive or poll_event has work."""
        return int(self._query(library.mpdgram_get_descriptor))

    def get_time(self) -> float:
        """Read the endpoint's monotonic clock, which is the clock of `capture_time`."""
        return int(self._query(library.mpdgram_get_time)) / NANOSECONDS_PER_SECOND

    def get_next_timeout(self) -> float | None:
        """Return the time when `process` is next due. The descriptor becomes readable then."""
        timeout_ns = int(self._query(library.mpdgram_get_next_timeout))
        return None if timeout_ns == structs.NEVER else timeout_ns / NANOSECONDS_PER_SECOND

    def process(self, timeout: float | None = 0) -> None:
        """Read the sockets, run the expired timers and transmit.

        First waits up to `timeout` seconds for work, or without limit if it is None.
        """
        if timeout is None or timeout > 0:
            self.wait_until_readable(timeout)
        self._call(library.mpdgram_process)

    def wait_until_readable(self, timeout: float | None) -> bool:
        """Return whether the descriptor is readable within `timeout` seconds."""
        poller = select.poll()
        poller.register(self, select.POLLIN)
        return bool(poller.poll(None if timeout is None else max(timeout, 0) * 1000))

    def receive(self) -> Datagram | None:
        """Return the next datagram that is provably on time, or None. Does not block."""
        with self._lock:
            output = self._datagram
            status = library.mpdgram_receive(self._get_handle(), byref(output))
            if status != STATUS_OK:
                check_status(status)
                return None
            payload = output.payload
            return Datagram(
                output.peer,
                output.epoch,
                output.sequence,
                output.channel,
                output.age_bound_ns / NANOSECONDS_PER_SECOND,
                output.remaining_lifetime_ns / NANOSECONDS_PER_SECOND,
                payload.data[: payload.size],
                Priority(output.priority),
                output.starts_batch,
                output.ends_batch,
            )

    def poll_event(self) -> Event | None:
        """Return the next event, or None. Does not block."""
        with self._lock:
            status = library.mpdgram_poll_event(self._get_handle(), byref(self._event))
            check_status(status)
            return decode_event(self._event) if status == STATUS_OK else None

    def get_peer(self, peer: int) -> Peer:
        """Return the identity of `peer`, or raise NotFoundError."""
        identity = structs.mpdgram_peer()
        with self._lock:
            self._call(library.mpdgram_get_peer, check_uint32(peer, "peer"), byref(identity))
            return Peer(decode_text(identity.name), PublicKey(bytes(identity.public_key)))

    def get_statistics(self) -> Statistics:
        statistics = POINTER(structs.mpdgram_statistics)()
        with self._lock:
            self._call(library.mpdgram_get_statistics, byref(statistics))
            return decode_statistics(statistics.contents)

    def start_shutdown(self) -> None:
        """Start an orderly shutdown. Drive the endpoint until `is_closed` to see every outcome."""
        self._call(library.mpdgram_close)
        self._run_shutdown_callbacks()

    @property
    def is_closed(self) -> bool:
        """Whether the shutdown is complete."""
        with self._lock:
            return self._handle is None or bool(library.mpdgram_is_closed(self._handle))

    def close(self) -> None:
        """Complete an orderly shutdown, which takes bounded time, and free the endpoint."""
        try:
            if not self.is_closed:
                self.start_shutdown()
            while not self.is_closed:
                self.process()
                time.sleep(PROCESS_INTERVAL)
        finally:
            self.abort()

    def abort(self) -> None:
        """Reset the remaining connections, commit the log and free the endpoint."""
        with self._lock:
            self._handle = None
            self._finalizer()
        self._run_shutdown_callbacks()

    def add_shutdown_callback(self, callback: Callable[[], object]) -> None:
        """Make `start_shutdown` and `abort` call `callback`, as neither signals the descriptor."""
        self._shutdown_callbacks.append(callback)

    def _run_shutdown_callbacks(self) -> None:
        for callback in self._shutdown_callbacks:
            callback()

    def _get_handle(self) -> c_void_p:
        if self._handle is None:
            raise ClosedError("the endpoint is closed")
        return self._handle

    def _query(self, function: Callable[..., Any]) -> Any:
        with self._lock:
            return function(self._get_handle())

    def _call(self, function: Callable[..., int], *arguments: object) -> None:
        with self._lock:
            check_status(function(self._get_handle(), *arguments))

    def _call_send(self, function: Callable[..., int], *arguments: object) -> int:
        with self._lock:
            status = function(self._get_handle(), *arguments, byref(self._send_result))
            if status != STATUS_OK:
                self._raise_send_error(status)
            first_send_id: int = self._send_result.first_send_id
            return first_send_id

    def _raise_send_error(self, status: int) -> NoReturn:
        check_status(status)
        reason = RefusalReason(self._send_result.refusal_reason)
        error_class = WouldBlockError if reason == RefusalReason.WOULD_BLOCK else RefusedError
        raise error_class(reason, self._send_result.first_send_id)

    def _query_send_rate(self, function: Callable[..., int], *arguments: object) -> SendRate:
        rate = structs.mpdgram_send_rate()
        self._call(function, *arguments, byref(rate), sizeof(rate))
        return decode_send_rate(rate)
