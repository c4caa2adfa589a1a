"""The settings of a robot and of a gateway. Durations are in seconds."""

from collections.abc import Sequence
from dataclasses import dataclass

from ._library import FilePath
from ._structs import DEFAULT_MAX_CONNECTIONS, DEFAULT_PATH_PRIORITY
from .enums import CongestionKind, Profile, ReorderKind, SchedulerKind
from .errors import InvalidArgumentError
from .keys import Peer, PrivateKey, PublicKey


@dataclass(frozen=True, kw_only=True)
class TransportPolicy:
    """`weight` is the relative share of a congested bottleneck, from 1 to 64.

    `stated_clock_error` is the accuracy of the wall clock, if GNSS or NTP guarantees one.
    `dscp` is the Differentiated Services code point of all packets, from 0 to 63.
    """

    profile: Profile = Profile.RESILIENT
    weight: int = 1
    scheduler: SchedulerKind = SchedulerKind.DEADLINE
    congestion: CongestionKind = CongestionKind.DELAY_TARGET
    reorder: ReorderKind = ReorderKind.DEADLINE
    stated_clock_error: float | None = None
    dscp: int = 0


@dataclass(frozen=True)
class GatewayAddress:
    """A gateway with `public_key`, at the `address` "HOST:PORT"."""

    public_key: PublicKey
    address: str

    @classmethod
    def parse(cls, text: str) -> "GatewayAddress":
        """Parse "PUBLIC_KEY@HOST:PORT"."""
        key_text, separator, address = text.partition("@")
        if not separator:
            raise InvalidArgumentError(f"expected PUBLIC_KEY@HOST:PORT, got {text!r}")
        return cls(PublicKey.parse(key_text), address)


@dataclass(frozen=True)
class PathConfig:
    """One of a robot's paths.

    `device` is an interface name or a pattern such as "wwan*", and `bind` is a local IP address.
    `via` lists UDP relays that replace the gateways' addresses: one for all, or one for each.
    `priority` is 0 (unused), 1 (standby), 2 (secondary) or 3 to 15 (primary).
    Set `reads_socket_queue` if packets wait in a qdisc or driver of this host.
    """

    name: str
    device: str = ""
    bind: str = ""
    via: Sequence[str] = ()
    priority: int = DEFAULT_PATH_PRIORITY
    is_metered: bool = False
    reads_socket_queue: bool = False


@dataclass(frozen=True, kw_only=True)
class EndpointConfig:
    """`state_directory` holds the logs, whose segments are deleted after `log_retention`, if set.

    `capture_file`, if set, is replaced with a pcap file of every packet.
    `authorities` may sign the gateway list, and each can revoke those before it.
    `fleet_name` must equal the `fleet` line of that list, if it has one.
    """

    private_key: PrivateKey
    state_directory: FilePath
    policy: TransportPolicy = TransportPolicy()
    log_retention: float | None = None
    capture_file: FilePath | None = None
    authorities: Sequence[PublicKey] = ()
    fleet_name: str = ""


@dataclass(frozen=True, kw_only=True)
class RobotConfig(EndpointConfig):
    """The argument of `open_robot`."""

    gateways: Sequence[GatewayAddress]
    paths: Sequence[PathConfig]


@dataclass(frozen=True, kw_only=True)
class GatewayConfig(EndpointConfig):
    """The argument of `open_gateway`. `listen` is "HOST:PORT", and `robots` are authorized."""

    listen: str
    robots: Sequence[Peer]
    previous_private_keys: Sequence[PrivateKey] = ()
    advertised_addresses: Sequence[str] = ()
    max_connections: int = DEFAULT_MAX_CONNECTIONS
