"""The operations that robots and gateways have in common."""

import contextlib
import math
import threading
import time
import weakref
from collections.abc import Callable
from ctypes import POINTER, byref, c_void_p, sizeof
from typing import Any, TypeVar

from . import _structs as structs
from ._handle import Handle
from ._library import (
    NANOSECONDS_PER_SECOND,
    STATUS_OK,
    check_status,
    check_uint32,
    decode_text,
    library,
)
from .datagram import Datagram, SendOptions, decode_datagram, encode_send_options
from .enums import RefusalReason
from .errors import ClosedError, InvalidArgumentError, RefusedError, WouldBlockError
from .events import Event, decode_event
from .keys import Peer, PublicKey
from .statistics import SendRate, Statistics, decode_send_rate, decode_statistics

_Self = TypeVar("_Self", bound="Endpoint")

# The time in seconds between calls of `process` while unread output keeps the descriptor readable.
PROCESS_INTERVAL = 0.001
_MAX_POLL_TIMEOUT_MS = 2**31 - 1


class Endpoint:
    """The base class of Robot and Gateway. It is thread-safe. The application drives it:

        while True:
            endpoint.process(timeout=None)
            for datagram in iter(endpoint.receive, None): ...
            for event in iter(endpoint.poll_event, None): ...

    Times and durations are in seconds. Leaving a `with` block calls `close`.
    """

    _is_usable_in_child = False

    def __init__(self, handle: c_void_p) -> None:
        self._handle = Handle(handle, self._is_usable_in_child)
        weakref.finalize(self, self._handle.release, detaches_child=False).atexit = False
        self._shutdown_callbacks: list[Callable[[], object]] = []
        self._is_closing = False
        self._abort_thread: threading.Thread | None = None
        self._polling_thread_id: int | None = None
        self._datagram = structs.mpdgram_datagram(struct_size=sizeof(structs.mpdgram_datagram))
        self._event = structs.mpdgram_event(struct_size=sizeof(structs.mpdgram_event))
        # The library lends memory until the next such call, which a signal handler must not make.
        self._is_taking_output = False
        self._lent_statistics: Any = None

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
        self._end_waits_if_closed()

    def wait_until_readable(self, timeout: float | None) -> bool:
        """Return whether the descriptor is readable, or a shutdown ends, within `timeout`."""
        if timeout is None or timeout * 1000 > _MAX_POLL_TIMEOUT_MS:
            return self._handle.wait_until_readable(None)
        if math.isnan(timeout):
            raise InvalidArgumentError("timeout is not a number")
        return self._handle.wait_until_readable(max(timeout, 0) * 1000)

    def receive(self) -> Datagram | None:
        """Return the next datagram that is provably on time, or None. Does not block."""
        datagram: Datagram | None = self._handle.run_call(
            self._take_output, library.mpdgram_receive, self._datagram, decode_datagram
        )
        return datagram

    def poll_event(self) -> Event | None:
        """Return the next event, or None. Does not block."""
        self._polling_thread_id = threading.get_ident()
        event: Event | None = self._handle.run_call(
            self._take_output, library.mpdgram_poll_event, self._event, decode_event
        )
        self._end_waits_if_closed()
        return event

    def get_peer(self, peer: int) -> Peer:
        """Return the identity of `peer`, or raise NotFoundError."""
        identity = structs.mpdgram_peer()

        def read_peer(pointer: c_void_p) -> Peer:
            check_status(library.mpdgram_get_peer(pointer, peer, byref(identity)))
            return Peer(decode_text(identity.name), PublicKey(bytes(identity.public_key)))

        check_uint32(peer, "peer")
        return self._handle.run_call(read_peer)

    def get_statistics(self) -> Statistics:
        return self._handle.run_call(self._read_statistics)

    def start_shutdown(self) -> None:
        """Start an orderly shutdown. Drive the endpoint until `is_closed` to see every outcome."""
        self._call(library.mpdgram_close)
        self._is_closing = True
        self._end_waits_if_closed()
        self._run_shutdown_callbacks()

    @property
    def is_closed(self) -> bool:
        """Whether the shutdown is complete."""
        try:
            return bool(self._handle.run_call(library.mpdgram_is_closed))
        except ClosedError:
            return True

    def close(self) -> None:
        """Complete an orderly shutdown, which takes bounded time, and free the endpoint."""
        try:
            if not self.is_closed:
                with contextlib.suppress(ClosedError):  # Another thread may close it too.
                    self.start_shutdown()
                    while not self.is_closed:
                        self.process()
                        self._discard_unpolled_events()
                        time.sleep(PROCESS_INTERVAL)
        finally:
            self.abort()

    def abort(self) -> None:
        """Reset the remaining connections, commit the log and free the endpoint."""
        self._handle.release()
        if self._abort_thread is not None and self._abort_thread is not threading.current_thread():
            self._abort_thread.join()
        self._run_shutdown_callbacks()

    def _start_abort(self) -> threading.Thread:
        """Close the endpoint at once, and return a thread that waits for the disk in `abort`."""
        if self._abort_thread is None:
            self._handle.refuse_calls()
            thread = threading.Thread(target=self.abort)
            thread.start()
            self._abort_thread = thread
        return self._abort_thread

    def add_shutdown_callback(self, callback: Callable[[], object]) -> None:
        """Make `start_shutdown` and `abort` call `callback`. An abort signals no descriptor."""
        self._shutdown_callbacks.append(callback)

    def _run_shutdown_callbacks(self) -> None:
        for callback in self._shutdown_callbacks:
            callback()

    def _discard_unpolled_events(self) -> None:
        """Keep a shutdown from waiting for the polls of the thread that it blocks."""
        if self._polling_thread_id == threading.get_ident() and not self._is_taking_output:
            while self.poll_event() is not None:
                pass

    def _end_waits_if_closed(self) -> None:
        if self._is_closing and self.is_closed:
            self._handle.end_waits()

    def _take_output(
        self,
        pointer: c_void_p,
        function: Callable[..., int],
        output: Any,
        decode_output: Callable[[Any], Any],
    ) -> Any:
        if self._is_taking_output:
            return None
        try:
            self._is_taking_output = True
            status = function(pointer, byref(output))
            if status == STATUS_OK:
                return decode_output(output)
            check_status(status)
            return None
        finally:
            self._is_taking_output = False

    def _read_statistics(self, pointer: c_void_p) -> Statistics:
        interrupted_statistics = self._lent_statistics
        if interrupted_statistics:  # Neither None nor a null pointer.
            return decode_statistics(interrupted_statistics.contents)
        try:
            statistics = self._lent_statistics = POINTER(structs.mpdgram_statistics)()
            check_status(library.mpdgram_get_statistics(pointer, byref(statistics)))
            return decode_statistics(statistics.contents)
        finally:
            self._lent_statistics = interrupted_statistics

    def _query(self, function: Callable[..., Any]) -> Any:
        return self._handle.run_call(function)

    def _call(self, function: Callable[..., int], *arguments: object) -> None:
        check_status(self._handle.run_call(function, *arguments))

    def _call_send(
        self, function: Callable[..., int], options: SendOptions, *arguments: object
    ) -> int:
        result = structs.mpdgram_send_result()

        def send_batch(pointer: c_void_p) -> int:
            encoded_options = encode_send_options(options, library.mpdgram_get_time(pointer))
            return function(pointer, *arguments, encoded_options, byref(result))

        status = self._handle.run_call(send_batch)
        first_send_id: int = result.first_send_id
        if status == STATUS_OK:
            return first_send_id
        check_status(status)
        reason = RefusalReason(result.refusal_reason)
        error_class = WouldBlockError if reason == RefusalReason.WOULD_BLOCK else RefusedError
        raise error_class(reason, first_send_id)

    def _query_send_rate(self, function: Callable[..., int], *arguments: object) -> SendRate:
        rate = structs.mpdgram_send_rate()
        self._call(function, *arguments, byref(rate), sizeof(rate))
        return decode_send_rate(rate)
