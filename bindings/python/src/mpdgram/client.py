"""A local client of a running daemon."""

from collections.abc import Iterable, Sequence
from ctypes import byref, c_bool, c_uint8, c_uint32, c_void_p, sizeof
from dataclasses import dataclass

from ._config_encoding import encode_strings
from ._library import (
    NANOSECONDS_PER_SECOND,
    FilePath,
    blocking_library,
    check_status,
    check_uint32,
    encode_duration,
    encode_text,
    library,
)
from ._structs import DEFAULT_PEER, DEFAULT_REPLY_TIMEOUT_NS, mpdgram_client_config
from .datagram import (
    DEFAULT_LIFETIME,
    Payload,
    SendOptions,
    encode_batch,
    encode_payload,
    read_call_time,
)
from .endpoint import Endpoint
from .enums import Priority
from .errors import InvalidArgumentError
from .statistics import SendRate


@dataclass(frozen=True, kw_only=True)
class ClientConfig:
    """The argument of `open_client`. `socket_path` is a daemon's client socket or its directory.

    The client receives `channels`. Of many robots, it sees only the names in `robots`, if any.
    A send or a rate query waits up to `reply_timeout` seconds for the daemon's reply. With
    `allows_absent_daemon`, the client opens without a daemon, and attaches when one starts.
    """

    socket_path: FilePath
    channels: Sequence[int] = ()
    robots: Sequence[str] = ()
    reply_timeout: float = DEFAULT_REPLY_TIMEOUT_NS / NANOSECONDS_PER_SECOND
    allows_absent_daemon: bool = False


class Client(Endpoint):
    """Uses the connections of a robot, gateway or operator daemon on the same host.

    Only the client of a gateway needs the `peer` arguments. With an operator daemon that was
    started without a robot, the default is the robot of the latest polled AccessChange with an
    active lease. If the daemon ends, each connection has a Reset, and the client attaches again
    when the daemon returns.
    """

    _is_usable_in_child = True

    def send(
        self,
        payload: Payload,
        *,
        peer: int = DEFAULT_PEER,
        channel: int = 0,
        priority: Priority = Priority.NORMAL,
        lifetime: float = DEFAULT_LIFETIME,
        capture_time: float | None = None,
        token: int = 0,
        subchannel: int = 0,
    ) -> int:
        """Send to `peer`, as in Robot.send."""
        check_uint32(peer, "peer")
        options = SendOptions(
            read_call_time(), channel, priority, lifetime, capture_time, token, subchannel
        )
        data = encode_payload(payload)
        return self._call_send(blocking_library.mpdgram_client_send, options, peer, data, len(data))

    def send_batch(
        self,
        payloads: Iterable[Payload],
        *,
        peer: int = DEFAULT_PEER,
        channel: int = 0,
        priority: Priority = Priority.NORMAL,
        lifetime: float = DEFAULT_LIFETIME,
        capture_time: float | None = None,
        token: int = 0,
        subchannel: int = 0,
    ) -> int:
        """Send to `peer`, as in Robot.send_batch."""
        check_uint32(peer, "peer")
        options = SendOptions(
            read_call_time(), channel, priority, lifetime, capture_time, token, subchannel
        )
        batch, count = encode_batch(payloads)
        function = blocking_library.mpdgram_client_send_batch
        return self._call_send(function, options, peer, batch, count)

    def get_send_rate(self, *, peer: int = DEFAULT_PEER) -> SendRate:
        """Return the rate for all applications of the connection together."""
        return self.request_rate_share(0, peer=peer)

    def request_rate_share(self, max_bits_per_second: int, *, peer: int = DEFAULT_PEER) -> SendRate:
        """Return this client's max-min fair share of the rate. The request lasts for a second."""
        if not 0 <= max_bits_per_second < 2**64:
            raise InvalidArgumentError(f"{max_bits_per_second=} is out of range")
        function = blocking_library.mpdgram_client_request_rate_share_sized
        return self._query_send_rate(function, check_uint32(peer, "peer"), max_bits_per_second)

    def acquire_lease(self, robot_name: str) -> int:
        """Have an operator daemon request a robot's lease, and release any other. Return its peer.

        This and the next three methods wait up to 5 s for the daemon to accept the request. An
        AccessChange reports the result. Leases and observations outlast the client.
        """
        peer = c_uint32()
        function = blocking_library.mpdgram_client_acquire_lease
        self._call(function, encode_text(robot_name), byref(peer))
        return peer.value

    def release_lease(self, robot_name: str = "") -> None:
        """Release the lease after the accepted commands. With `robot_name`, only that robot's."""
        self._call(blocking_library.mpdgram_client_release_lease, encode_text(robot_name))

    def observe_robot(self, robot_name: str) -> int:
        """Have an operator daemon receive a robot's datagrams without driving. Return its peer."""
        peer = c_uint32()
        function = blocking_library.mpdgram_client_observe_robot
        self._call(function, encode_text(robot_name), byref(peer))
        return peer.value

    def unobserve_robot(self, robot_name: str) -> None:
        """End the observation of a robot."""
        self._call(blocking_library.mpdgram_client_unobserve_robot, encode_text(robot_name))

    def set_path_priority(
        self, path_name: str, priority: int, *, lifetime: float | None = None
    ) -> None:
        """As in Robot, for a robot daemon. It lasts for `lifetime` seconds, by default 10."""
        self._call(
            blocking_library.mpdgram_client_set_path_priority,
            encode_text(path_name),
            check_uint32(priority, "priority"),
            encode_duration(lifetime, NANOSECONDS_PER_SECOND, "lifetime"),
        )

    def set_path_available(
        self, path_name: str, is_available: bool, *, lifetime: float | None = None
    ) -> None:
        """As in Robot, for a robot daemon. It lasts for `lifetime` seconds, by default 10."""
        self._call(
            blocking_library.mpdgram_client_set_path_available,
            encode_text(path_name),
            is_available,
            encode_duration(lifetime, NANOSECONDS_PER_SECOND, "lifetime"),
        )

    def report_path_queue(self, path_name: str, queued_bytes: int) -> None:
        """As in Robot, for a robot daemon. It waits like a send, and succeeds without a reply."""
        function = blocking_library.mpdgram_client_report_path_queue
        self._call(function, encode_text(path_name), check_uint32(queued_bytes, "queued_bytes"))

    def check_attachment(self) -> None:
        """Raise Error with the cause of the latest failure, unless the client is attached."""
        self._call(library.mpdgram_client_check_attachment)

    @property
    def is_gateway_client(self) -> bool:
        """Whether the daemon is a gateway, which has no default peer."""
        result = c_bool()
        self._call(library.mpdgram_client_is_gateway_client, byref(result))
        return result.value

    def find_peer(self, name: str) -> int:
        """Return the identifier of the peer with `name`, or raise NotFoundError."""
        peer = c_uint32()
        self._call(library.mpdgram_client_find_peer, encode_text(name), byref(peer))
        return peer.value


def open_client(config: ClientConfig) -> Client:
    """Attach to a running daemon. The first events describe the existing connections."""
    if not all(0 <= channel < 256 for channel in config.channels):
        raise InvalidArgumentError(f"a channel is out of range: {config.channels}")
    encoded_config = mpdgram_client_config(
        struct_size=sizeof(mpdgram_client_config),
        socket_path=encode_text(config.socket_path),
        channels=(c_uint8 * len(config.channels))(*config.channels),
        channel_count=len(config.channels),
        robots=encode_strings(config.robots, "robots"),
        robot_count=len(config.robots),
        reply_timeout_ns=encode_duration(
            config.reply_timeout, NANOSECONDS_PER_SECOND, "reply_timeout"
        ),
        allows_absent_daemon=config.allows_absent_daemon,
    )
    handle = c_void_p()
    check_status(blocking_library.mpdgram_open_client(byref(encoded_config), byref(handle)))
    return Client(handle)
