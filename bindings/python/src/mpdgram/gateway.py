"""The gateway's end of its connections."""

from collections.abc import Iterable
from ctypes import byref, c_char_p, c_uint32, c_void_p

from ._config_encoding import encode_gateway_config, encode_robots
from ._library import blocking_library, check_status, check_uint32, encode_text, library
from .config import GatewayConfig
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
from .keys import Peer
from .statistics import SendRate


class Gateway(Endpoint):
    """Accepts one connection from each authorized robot. `robot` is a peer identifier."""

    def send(
        self,
        robot: int,
        payload: Payload,
        *,
        channel: int = 0,
        priority: Priority = Priority.NORMAL,
        lifetime: float = DEFAULT_LIFETIME,
        capture_time: float | None = None,
        token: int = 0,
        subchannel: int = 0,
    ) -> int:
        """Send to `robot`, as in Robot.send."""
        check_uint32(robot, "robot")
        options = SendOptions(
            read_call_time(), channel, priority, lifetime, capture_time, token, subchannel
        )
        data = encode_payload(payload)
        return self._call_send(library.mpdgram_gateway_send, options, robot, data, len(data))

    def send_batch(
        self,
        robot: int,
        payloads: Iterable[Payload],
        *,
        channel: int = 0,
        priority: Priority = Priority.NORMAL,
        lifetime: float = DEFAULT_LIFETIME,
        capture_time: float | None = None,
        token: int = 0,
        subchannel: int = 0,
    ) -> int:
        """Send to `robot`, as in Robot.send_batch."""
        check_uint32(robot, "robot")
        options = SendOptions(
            read_call_time(), channel, priority, lifetime, capture_time, token, subchannel
        )
        batch, count = encode_batch(payloads)
        return self._call_send(library.mpdgram_gateway_send_batch, options, robot, batch, count)

    def get_send_rate(self, robot: int) -> SendRate:
        check_uint32(robot, "robot")
        return self._query_send_rate(library.mpdgram_gateway_get_send_rate_sized, robot)

    def find_robot(self, name: str) -> int:
        """Return the peer identifier of the robot with `name`, or raise NotFoundError."""
        robot = c_uint32()
        self._call(library.mpdgram_gateway_find_robot, encode_text(name), byref(robot))
        return robot.value

    def get_listen_address(self) -> str:
        """Return "IP_ADDRESS:PORT", with the actual port if the configured one is 0."""
        address = c_char_p()

        def read_address(pointer: c_void_p) -> str:
            check_status(library.mpdgram_gateway_get_listen_address(pointer, byref(address)))
            return (address.value or b"").decode()

        return self._handle.run_call(read_address)

    def set_profile(self, robot: int, profile: Profile) -> None:
        """Set the profile of the current connection of `robot`. Raises Error without one."""
        check_uint32(robot, "robot")
        self._call(library.mpdgram_gateway_set_profile, robot, check_uint32(profile, "profile"))

    def set_weight(self, robot: int, weight: int) -> None:
        """Set the weight of the current connection of `robot`. Raises Error without one."""
        check_uint32(robot, "robot")
        self._call(library.mpdgram_gateway_set_weight, robot, check_uint32(weight, "weight"))

    def set_robots(self, robots: Iterable[Peer]) -> None:
        """Replace the authorized robots, and reset the connections of those that are not listed."""
        encoded_robots = encode_robots(robots)
        self._call(library.mpdgram_gateway_set_robots, encoded_robots, len(encoded_robots))

    def set_gateway_list(self, signed_text: str) -> None:
        """Publish the content of a file that `mpdgram sign` has signed, on each worker."""
        self._call(library.mpdgram_gateway_set_signed_list, encode_text(signed_text))


def open_gateway(config: GatewayConfig) -> Gateway:
    handle = c_void_p()
    encoded_config = encode_gateway_config(config)
    check_status(blocking_library.mpdgram_open_gateway(byref(encoded_config), byref(handle)))
    return Gateway(handle)


def open_gateway_workers(config: GatewayConfig, worker_count: int) -> list[Gateway]:
    """Open `worker_count` gateways on one UDP port. Each robot always reaches the same one."""
    handles = (c_void_p * check_uint32(worker_count, "worker_count"))()
    config_pointer = byref(encode_gateway_config(config))
    status = blocking_library.mpdgram_open_gateway_workers(config_pointer, worker_count, handles)
    check_status(status)
    return [Gateway(c_void_p(handle)) for handle in handles]
