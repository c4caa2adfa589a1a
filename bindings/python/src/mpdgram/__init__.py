"""Deadline-aware multipath datagram transport. Start with `open_robot` or `open_gateway`."""

from ._library import library as _library_functions
from ._structs import DEFAULT_PEER, MAX_BATCH_BYTES, MAX_BATCH_SIZE, MAX_MESSAGE_SIZE
from ._structs import MAX_FRAGMENT_SIZE as MAX_PAYLOAD_SIZE
from .async_driver import AsyncDriver
from .client import Client, ClientConfig, open_client
from .config import (
    GatewayAddress,
    GatewayConfig,
    PathConfig,
    RobotConfig,
    TransportPolicy,
)
from .datagram import DEFAULT_LIFETIME, Datagram, Payload
from .endpoint import Endpoint
from .enums import (
    AccessState,
    CongestionKind,
    DropReason,
    ErrorCode,
    Outcome,
    PathStatus,
    Priority,
    Profile,
    RefusalReason,
    RejectionReason,
    ReorderKind,
    ResetReason,
    SchedulerKind,
)
from .errors import (
    ClosedError,
    Error,
    InvalidArgumentError,
    NotFoundError,
    RefusedError,
    WouldBlockError,
)
from .events import (
    AccessChange,
    Connected,
    Event,
    Gap,
    LeaseChange,
    LinkQuality,
    LossHint,
    OutcomeReport,
    PathQuality,
    PathTable,
    Reachability,
    ReadChannels,
    Rejected,
    Reset,
    Subflow,
    Writable,
)
from .gateway import Gateway, open_gateway, open_gateway_workers
from .keys import Peer, PrivateKey, PublicKey
from .robot import Robot, open_robot
from .statistics import ConnectionStatistics, DatagramCounters, PathStatistics, SendRate, Statistics

__version__: str = _library_functions.mpdgram_get_version().decode()

__all__ = [
    "AccessChange",
    "AccessState",
    "AsyncDriver",
    "Client",
    "ClientConfig",
    "ClosedError",
    "CongestionKind",
    "Connected",
    "ConnectionStatistics",
    "DEFAULT_LIFETIME",
    "DEFAULT_PEER",
    "Datagram",
    "DatagramCounters",
    "DropReason",
    "Endpoint",
    "Error",
    "ErrorCode",
    "Event",
    "Gap",
    "Gateway",
    "GatewayAddress",
    "GatewayConfig",
    "InvalidArgumentError",
    "LeaseChange",
    "LinkQuality",
    "LossHint",
    "MAX_BATCH_BYTES",
    "MAX_BATCH_SIZE",
    "MAX_MESSAGE_SIZE",
    "MAX_PAYLOAD_SIZE",
    "NotFoundError",
    "Outcome",
    "OutcomeReport",
    "PathConfig",
    "PathStatistics",
    "PathQuality",
    "PathStatus",
    "PathTable",
    "Payload",
    "Peer",
    "Priority",
    "PrivateKey",
    "Profile",
    "PublicKey",
    "Reachability",
    "ReadChannels",
    "RefusalReason",
    "RefusedError",
    "Rejected",
    "RejectionReason",
    "ReorderKind",
    "Reset",
    "ResetReason",
    "Robot",
    "RobotConfig",
    "SchedulerKind",
    "SendRate",
    "Statistics",
    "Subflow",
    "TransportPolicy",
    "WouldBlockError",
    "Writable",
    "open_client",
    "open_gateway",
    "open_gateway_workers",
    "open_robot",
]
