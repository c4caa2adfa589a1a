"""Loads libmpdgram, declares its functions, and converts arguments and statuses."""

import ctypes
import os
from collections.abc import Callable, Iterable
from ctypes import c_bool, c_char_p, c_int, c_int32, c_int64, c_size_t, c_uint32, c_void_p
from pathlib import Path
from typing import Any

from ._structs import UNSET
from .enums import ErrorCode
from .errors import Error, InvalidArgumentError, NotFoundError

FilePath = str | os.PathLike[str]

NANOSECONDS_PER_SECOND = 1e9
STATUS_OK = 0
_STATUS_OUT_OF_MEMORY = -4

_EXCEPTION_TYPES: dict[int, type[Error]] = {
    -2: InvalidArgumentError,
    -3: NotFoundError,
}

_STATUS = c_int32
_POINTER = c_void_p
_SEND_PARAMETERS = (_POINTER, c_size_t, c_char_p, _POINTER)

# Each prototype is the result type followed by the parameter types.
_Prototypes = dict[str, tuple[Any, ...]]

_BLOCKING_PROTOTYPES: _Prototypes = {
    "mpdgram_load_private_key": (_STATUS, c_char_p, _POINTER),
    "mpdgram_save_private_key": (_STATUS, c_char_p, _POINTER),
    "mpdgram_open_robot": (_STATUS, _POINTER, _POINTER),
    "mpdgram_open_gateway": (_STATUS, _POINTER, _POINTER),
    "mpdgram_open_gateway_workers": (_STATUS, _POINTER, c_size_t, _POINTER),
    "mpdgram_open_client": (_STATUS, _POINTER, _POINTER),
    "mpdgram_destroy": (None, _POINTER),
    "mpdgram_client_send": (_STATUS, _POINTER, c_uint32, *_SEND_PARAMETERS),
    "mpdgram_client_send_batch": (_STATUS, _POINTER, c_uint32, *_SEND_PARAMETERS),
    "mpdgram_client_acquire_lease": (_STATUS, _POINTER, c_char_p, _POINTER),
    "mpdgram_client_release_lease": (_STATUS, _POINTER, c_char_p),
    "mpdgram_client_observe_robot": (_STATUS, _POINTER, c_char_p, _POINTER),
    "mpdgram_client_unobserve_robot": (_STATUS, _POINTER, c_char_p),
    "mpdgram_client_set_path_priority": (_STATUS, _POINTER, c_char_p, c_uint32, c_int64),
    "mpdgram_client_set_path_available": (_STATUS, _POINTER, c_char_p, c_bool, c_int64),
    "mpdgram_client_report_path_queue": (_STATUS, _POINTER, c_char_p, c_size_t),
    "mpdgram_client_request_rate_share_sized":
        (_STATUS, _POINTER, c_uint32, ctypes.c_uint64, _POINTER, c_size_t),
}

_NONBLOCKING_PROTOTYPES: _Prototypes = {
    "mpdgram_get_version": (c_char_p,),
    "mpdgram_get_last_error": (c_char_p,),
    "mpdgram_get_last_error_code": (c_uint32,),
    "mpdgram_generate_private_key": (_STATUS, _POINTER),
    "mpdgram_derive_public_key": (_STATUS, _POINTER, _POINTER),
    "mpdgram_parse_public_key": (_STATUS, c_char_p, _POINTER),
    "mpdgram_format_public_key": (_STATUS, _POINTER, _POINTER),
    "mpdgram_close": (_STATUS, _POINTER),
    "mpdgram_is_closed": (c_bool, _POINTER),
    "mpdgram_get_descriptor": (c_int, _POINTER),
    "mpdgram_get_time": (c_int64, _POINTER),
    "mpdgram_get_next_timeout": (c_int64, _POINTER),
    "mpdgram_process": (_STATUS, _POINTER),
    "mpdgram_receive": (_STATUS, _POINTER, _POINTER),
    "mpdgram_poll_event": (_STATUS, _POINTER, _POINTER),
    "mpdgram_get_peer": (_STATUS, _POINTER, c_uint32, _POINTER),
    "mpdgram_get_statistics": (_STATUS, _POINTER, _POINTER),
    "mpdgram_robot_send": (_STATUS, _POINTER, *_SEND_PARAMETERS),
    "mpdgram_robot_send_batch": (_STATUS, _POINTER, *_SEND_PARAMETERS),
    "mpdgram_robot_get_send_rate_sized": (_STATUS, _POINTER, _POINTER, c_size_t),
    "mpdgram_robot_set_profile": (_STATUS, _POINTER, c_uint32),
    "mpdgram_robot_set_weight": (_STATUS, _POINTER, c_uint32),
    "mpdgram_robot_set_path_priority": (_STATUS, _POINTER, c_char_p, c_uint32),
    "mpdgram_robot_set_path_available": (_STATUS, _POINTER, c_char_p, c_bool),
    "mpdgram_robot_report_path_queue": (_STATUS, _POINTER, c_char_p, c_size_t),
    "mpdgram_client_check_attachment": (_STATUS, _POINTER),
    "mpdgram_client_find_peer": (_STATUS, _POINTER, c_char_p, _POINTER),
    "mpdgram_client_is_gateway_client": (_STATUS, _POINTER, _POINTER),
    "mpdgram_gateway_send": (_STATUS, _POINTER, c_uint32, *_SEND_PARAMETERS),
    "mpdgram_gateway_send_batch": (_STATUS, _POINTER, c_uint32, *_SEND_PARAMETERS),
    "mpdgram_gateway_get_send_rate_sized": (_STATUS, _POINTER, c_uint32, _POINTER, c_size_t),
    "mpdgram_gateway_find_robot": (_STATUS, _POINTER, c_char_p, _POINTER),
    "mpdgram_gateway_get_listen_address": (_STATUS, _POINTER, _POINTER),
    "mpdgram_gateway_set_profile": (_STATUS, _POINTER, c_uint32, c_uint32),
    "mpdgram_gateway_set_weight": (_STATUS, _POINTER, c_uint32, c_uint32),
    "mpdgram_gateway_set_signed_list": (_STATUS, _POINTER, c_char_p),
    "mpdgram_gateway_set_robots": (_STATUS, _POINTER, _POINTER, c_size_t),
}


def _find_library() -> str:
    """Prefer the library that `cmake --install` has put under the same prefix as this package."""
    location_file = Path(__file__).resolve().with_name("library-location")
    if location_file.exists():
        path = location_file.parent / location_file.read_text()
        if path.exists():
            return str(path)
    return "libmpdgram.so.2"


def _load_library(loader: type[ctypes.CDLL], prototypes: _Prototypes) -> ctypes.CDLL:
    try:
        loaded_library = loader(os.environ.get("MPDGRAM_LIBRARY") or _find_library())
    except OSError as error:
        raise ImportError(
            f"{error}; install libmpdgram or set MPDGRAM_LIBRARY to its path"
        ) from None
    for name, (result_type, *parameter_types) in prototypes.items():
        function = getattr(loaded_library, name)
        function.restype = result_type
        function.argtypes = parameter_types
    return loaded_library


# PyDLL keeps the global interpreter lock during a call. Reacquiring it from a busy thread takes
# 5 ms, which would pass between the deadline check and the return of a datagram.
library = _load_library(ctypes.PyDLL, _NONBLOCKING_PROTOTYPES)
blocking_library = _load_library(ctypes.CDLL, _BLOCKING_PROTOTYPES)


def _make_error(status: int, message: str) -> Error:
    error = _EXCEPTION_TYPES.get(status, Error)(message)
    error.code = ErrorCode(library.mpdgram_get_last_error_code())
    return error


def check_status(status: int) -> None:
    """Raise the exception for `status` if it is an error."""
    if status < 0:
        message = decode_text(library.mpdgram_get_last_error())
        if status == _STATUS_OUT_OF_MEMORY:
            raise MemoryError(message)
        raise _make_error(status, message)


def open_descriptor(function: Callable[[int], int], argument: int) -> int:
    """Return `function(argument)`, a new descriptor, or raise what the library would."""
    try:
        return function(argument)
    except OSError as cause:
        error = Error(f"cannot open a descriptor: {cause.strerror}")
        error.code = ErrorCode.RESOURCE_EXHAUSTED
        raise error from cause


def check_uint32(value: int, name: str) -> int:
    """Return `value`, or raise if ctypes would silently truncate it."""
    if not 0 <= value < 2**32:
        raise InvalidArgumentError(f"{name} is out of range: {value}")
    return value


def encode_duration(seconds: float | None, ticks_per_second: float, name: str) -> int:
    """Convert an optional duration to the signed 64-bit tick count of the C API."""
    if seconds is None:
        return UNSET
    if not abs(seconds * ticks_per_second) < 2**63:
        raise InvalidArgumentError(f"{name} is out of range: {seconds}")
    return round(seconds * ticks_per_second)


def encode_text(text: FilePath) -> bytes:
    encoded_text = os.fsencode(text)
    if b"\0" in encoded_text:
        raise InvalidArgumentError(f"{text!r} contains a null character")
    return encoded_text


def decode_text(text: bytes) -> str:
    return text.decode(errors="replace")


def make_array(element_type: Any, elements: Iterable[object]) -> Any:
    """Return a ctypes array, which keeps the objects that `elements` point to alive."""
    values = list(elements)
    return (element_type * len(values))(*values)
