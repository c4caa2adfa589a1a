"""Received datagrams, and the encoding of the arguments of a send."""

import struct
import time
from collections.abc import Iterable
from ctypes import c_char_p
from typing import NamedTuple

from ._library import NANOSECONDS_PER_SECOND, encode_duration, make_array
from ._structs import DEFAULT_LIFETIME_NS, mpdgram_datagram
from .enums import Priority
from .errors import InvalidArgumentError

Payload = bytes | bytearray | memoryview

DEFAULT_LIFETIME = DEFAULT_LIFETIME_NS / NANOSECONDS_PER_SECOND

# mpdgram_send_options. Unlike ctypes, the struct module checks the range of each member.
SEND_OPTIONS_LAYOUT = struct.Struct("NBIqqQH0Q")


class Datagram(NamedTuple):
    """A received datagram.

    At the receive call, at most `age_bound` seconds had passed since its capture, and at least
    `remaining_lifetime` seconds were left until its deadline. `starts_batch` and `ends_batch`
    tell whether it was the first and the last datagram of its batch.
    """

    peer: int
    epoch: int
    sequence: int
    channel: int
    age_bound: float
    remaining_lifetime: float
    payload: bytes
    priority: Priority = Priority.NORMAL
    starts_batch: bool = True
    ends_batch: bool = True


class SendOptions(NamedTuple):
    """The options of one send call. `call_time_ns` is a result of `read_call_time`."""

    call_time_ns: int
    channel: int
    priority: int
    lifetime: float
    capture_time: float | None
    token: int
    subchannel: int


def read_call_time() -> int:
    """Read a clock that needs no endpoint, and therefore no wait for its lock."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def decode_datagram(datagram: mpdgram_datagram) -> Datagram:
    payload = datagram.payload
    return Datagram(
        datagram.peer,
        datagram.epoch,
        datagram.sequence,
        datagram.channel,
        datagram.age_bound_ns / NANOSECONDS_PER_SECOND,
        datagram.remaining_lifetime_ns / NANOSECONDS_PER_SECOND,
        payload.data[: payload.size],
        Priority(datagram.priority),
        datagram.starts_batch,
        datagram.ends_batch,
    )


def encode_payload(payload: Payload) -> bytes:
    return payload if isinstance(payload, bytes) else memoryview(payload).tobytes()


def encode_batch(payloads: Iterable[Payload]) -> tuple[object, int]:
    """Return an array of mpdgram_payload that keeps the payloads alive, and its length."""
    members: list[bytes | int] = []
    for payload in map(encode_payload, payloads):
        members += (payload, len(payload))
    # Both members have the size of a pointer, and c_char_p accepts bytes and integers. One flat
    # array is several times faster to fill than an array of structures.
    return make_array(c_char_p, members), len(members) // 2


def encode_send_options(options: SendOptions, endpoint_time_ns: int) -> bytes:
    """Return an mpdgram_send_options whose default capture time is the start of the call."""
    call_time_ns, channel, priority, lifetime, capture_time, token, subchannel = options
    try:
        if capture_time is None:
            capture_time_ns = endpoint_time_ns - (read_call_time() - call_time_ns)
        else:
            capture_time_ns = encode_duration(capture_time, NANOSECONDS_PER_SECOND, "capture_time")
        return SEND_OPTIONS_LAYOUT.pack(
            SEND_OPTIONS_LAYOUT.size,
            channel,
            priority,
            round(lifetime * NANOSECONDS_PER_SECOND),
            capture_time_ns,
            token,
            subchannel,
        )
    except (struct.error, ValueError, OverflowError):
        raise InvalidArgumentError(
            f"a send option is out of range: {channel=}, {priority=}, {lifetime=}, "
            f"{capture_time=}, {token=}, {subchannel=}"
        ) from None
