"""Owns an endpoint of the C API, which threads, signal handlers and finalizers all may call."""

import atexit
import os
import select
import threading
import weakref
from collections.abc import Callable
from ctypes import c_void_p
from typing import TypeVar

from ._library import blocking_library, library, open_descriptor
from .errors import ClosedError, Error

_Value = TypeVar("_Value")


class _Notifier:
    """An eventfd that stays open while any waiting thread refers to it."""

    def __init__(self) -> None:
        self.descriptor = open_descriptor(os.eventfd, 0)  # type: ignore[attr-defined]
        weakref.finalize(self, os.close, self.descriptor).atexit = False


class Handle:
    def __init__(self, pointer: c_void_p, is_usable_in_child: bool) -> None:
        self._is_usable_in_child = is_usable_in_child
        self._is_inherited = False
        self._pointer: c_void_p | None = pointer
        self._is_released = False
        self._is_in_call = False
        self._is_exiting = False
        self._are_waits_ended = False
        try:
            self._notifier: _Notifier | None = _Notifier()
        except Error:
            blocking_library.mpdgram_destroy(pointer)
            raise
        # Reentrant, because a signal handler can interrupt a call.
        self._lock = threading.RLock()
        _handles.add(self)

    def run_call(self, function: Callable[..., _Value], *arguments: object) -> _Value:
        """Return `function(pointer, *arguments)`. The endpoint is not freed before it returns."""
        # After the exit hook, the interpreter may stop a daemon thread that holds the lock.
        self._check_open()
        with self._lock:
            was_in_call = self._is_in_call
            try:
                self._is_in_call = True
                self._check_open()
                return function(self._pointer, *arguments)
            finally:
                self._is_in_call = was_in_call
                if self._is_released:
                    self.release()

    def refuse_calls(self) -> None:
        """Fail all later calls. They then do not wait for a `release` in another thread."""
        self._is_released = True

    def release(self, detaches_child: bool = True) -> None:
        """Fail all later calls, and free the endpoint once no interrupted call uses it.

        Without `detaches_child`, a forked child can go on using its copy of a client.
        """
        if self._pointer is None:
            return
        with self._lock:
            self._is_released = True
            self.end_waits()
            # Another thread may have freed the endpoint while this one waited for the lock.
            if not self._is_in_call and self._pointer is not None:
                pointer, self._pointer = self._pointer, None
                if detaches_child and self._is_usable_in_child and not self._is_inherited:
                    library.mpdgram_close(pointer)
                blocking_library.mpdgram_destroy(pointer)
                self._notifier = None

    def release_at_exit(self) -> None:
        """Like `release`, but leave to the kernel what another process may own by now."""
        self._is_exiting = True
        if self._is_inherited or self._is_usable_in_child:
            # A child may have closed the descriptors and reused their numbers.
            with self._lock:
                self._pointer, self._is_released = None, True
        else:
            self.release()

    def separate_from_parent(self) -> None:
        """A forked child lacks the threads that may have held the lock, and must not wake them."""
        self._lock = threading.RLock()
        self._is_inherited = True
        # Until it waits, the child may close all descriptors and reuse their numbers.
        self._notifier = None
        if self._is_in_call:  # That call has left the copy of the endpoint half updated.
            self._pointer, self._is_released, self._is_in_call = None, True, False

    def wait_until_readable(self, timeout_ms: float | None) -> bool:
        descriptor, notifier = self.run_call(self._prepare_wait)
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        poller.register(notifier.descriptor, select.POLLIN)
        return self._are_waits_ended or bool(poller.poll(timeout_ms))

    def end_waits(self) -> None:
        """Make current and later calls of `wait_until_readable` return."""
        self._are_waits_ended = True
        if notifier := self._notifier:
            os.eventfd_write(notifier.descriptor, 1)  # type: ignore[attr-defined]

    def _prepare_wait(self, pointer: c_void_p) -> tuple[int, _Notifier]:
        self._notifier = self._notifier or _Notifier()
        return library.mpdgram_get_descriptor(pointer), self._notifier

    def _check_open(self) -> None:
        if self._is_released:
            if self._is_exiting and threading.current_thread() is not threading.main_thread():
                # Only this exact class ends a thread without a traceback, whose output could abort
                # the exiting process.
                raise SystemExit
            raise ClosedError("the endpoint is closed")


_handles: "weakref.WeakSet[Handle]" = weakref.WeakSet()


def _separate_from_parent() -> None:
    for handle in _handles:
        handle.separate_from_parent()


def _release_handles() -> None:
    for handle in list(_handles):
        handle.release_at_exit()


os.register_at_fork(after_in_child=_separate_from_parent)
# The exit handlers that an application registers after its import can still use their endpoints.
atexit.register(_release_handles)
