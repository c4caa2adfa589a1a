"""The robot's end of a connection."""

from collections.abc import Iterable
from ctypes import byref, c_void_p

from ._config_encoding import encode_robot_config
from ._library import blocking_library, check_status, check_uint32, encode_text, library
from .config import RobotConfig
from .datagram import (
    DEFAULT_LIFETIME,
    Payload,
    SendOptions,
    encode_batch,
    encode_payload,
    read_call_time,
)
from .endpoint import Endpoint
from .enums import Priority, Profile
from .statistics import SendRate


class Robot(Endpoint):
    """Keeps one connection to one of its gateways, and reconnects after every reset."""

    def send(
        self,
        payload: Payload,
        *,
        channel: int = 0,
        priority: Priority = Priority.NORMAL,
        lifetime: float = DEFAULT_LIFETIME,
        capture_time: float | None = None,
        token: int = 0,
        subchannel: int = 0,
    ) -> int:
        """Return the send identifier of the accepted datagram, or raise RefusedError.

        It is never delivered later than `lifetime` seconds after `capture_time` (default: now).
        """
        options = SendOptions(
            read_call_time(), channel, priority, lifetime, capture_time, token, subchannel
        )
        data = encode_payload(payload)
        return self._call_send(library.mpdgram_robot_send, options, data, len(data))

    def send_batch(
        self,
        payloads: Iterable[Payload],
        *,
        channel: int = 0,
        priority: Priority = Priority.NORMAL,
        lifetime: float = DEFAULT_LIFETIME,
        capture_time: float | None = None,
        token: int = 0,
        subchannel: int = 0,
    ) -> int:
        """Send all `payloads` or none, and return the first of their consecutive identifiers."""
        options = SendOptions(
            read_call_time(), channel, priority, lifetime, capture_time, token, subchannel
        )
        return self._call_send(library.mpdgram_robot_send_batch, options, *encode_batch(payloads))

    def get_send_rate(self) -> SendRate:
        return self._query_send_rate(library.mpdgram_robot_get_send_rate_sized)

    def set_profile(self, profile: Profile) -> None:
        self._call(library.mpdgram_robot_set_profile, check_uint32(profile, "profile"))

    def set_weight(self, weight: int) -> None:
        self._call(library.mpdgram_robot_set_weight, check_uint32(weight, "weight"))

    def set_path_priority(self, path_name: str, priority: int) -> None:
        check_uint32(priority, "priority")
        self._call(library.mpdgram_robot_set_path_priority, encode_text(path_name), priority)

    def set_path_available(self, path_name: str, is_available: bool) -> None:
        """Report a link state that the kernel does not know, such as a loss of registration."""
        self._call(library.mpdgram_robot_set_path_available, encode_text(path_name), is_available)

    def report_path_queue(self, path_name: str, queued_bytes: int) -> None:
        """Report the IP bytes that wait in the modem of a path. A report is used for 100 ms."""
        check_uint32(queued_bytes, "queued_bytes")
        self._call(library.mpdgram_robot_report_path_queue, encode_text(path_name), queued_bytes)


def open_robot(config: RobotConfig) -> Robot:
    handle = c_void_p()
    encoded_config = encode_robot_config(config)
    check_status(blocking_library.mpdgram_open_robot(byref(encoded_config), byref(handle)))
    return Robot(handle)
