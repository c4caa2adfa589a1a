"""The enumerations of the C API."""

import enum


class _OpenEnum(enum.IntEnum):
    """An enumeration that also accepts the values that a newer library appends."""

    __str__ = enum.Enum.__str__

    @classmethod
    def _missing_(cls, value: object) -> "_OpenEnum | None":
        if not isinstance(value, int):
            return None
        member = int.__new__(cls, value)
        member._name_ = f"VALUE_{value}"
        member._value_ = value
        return member


class ErrorCode(_OpenEnum):
    """The cause of an Error."""

    INVALID_ARGUMENT = 0
    INVALID_KEY = 1
    NOT_FOUND = 2
    ALREADY_EXISTS = 3
    PERMISSION_DENIED = 4
    ADDRESS_IN_USE = 5
    ADDRESS_UNAVAILABLE = 6
    UNRESOLVED_HOST = 7
    STATE_DIRECTORY_IN_USE = 8
    NOT_CONNECTED = 9
    RESOURCE_EXHAUSTED = 10
    SYSTEM = 11


class Priority(_OpenEnum):
    """The order in which a congested connection admits and transmits datagrams."""

    HIGH = 0
    NORMAL = 1
    LOW = 2


class Profile(_OpenEnum):
    """A trade-off between failover speed, latency and cost."""

    RESILIENT = 0
    LOW_LATENCY = 1
    ECONOMY = 2


class SchedulerKind(_OpenEnum):
    """The policy that assigns datagrams to paths."""

    DEADLINE = 0
    LOWEST_RTT = 1
    ROUND_ROBIN = 2


class CongestionKind(_OpenEnum):
    """The congestion controller of each path."""

    DELAY_TARGET = 0
    CCID2 = 1


class ReorderKind(_OpenEnum):
    """The policy that decides how long the receiver waits for a missing datagram."""

    DEADLINE = 0
    FIXED_TIMEOUT = 1
    NONE = 2


class Outcome(_OpenEnum):
    """The final state of an accepted datagram, as its sender knows it."""

    DELIVERED = 0
    REFUSED = 1
    UNKNOWN = 2


class RefusalReason(_OpenEnum):
    """Why no byte of a datagram was transmitted."""

    WOULD_BLOCK = 0
    NOT_CONNECTED = 1
    NO_USABLE_PATH = 2
    PATHS_TOO_SLOW = 3
    EXPIRED = 4
    TOO_LARGE = 5
    INVALID_ARGUMENT = 6
    NOT_LEASE_HOLDER = 7


class ResetReason(_OpenEnum):
    """Why a connection ended."""

    CLOSED = 0
    CLOSED_BY_PEER = 1
    TIMEOUT = 2
    GATEWAY_FAILED = 3
    PEER_RESTARTED = 4
    SUPERSEDED = 5
    DRAINED = 6
    REVOKED = 7
    PROTOCOL_ERROR = 8
    DAEMON_LOST = 9


class RejectionReason(_OpenEnum):
    """Why a gateway rejected a handshake."""

    UNAUTHORIZED = 0
    FULL = 1
    DRAINING = 2
    UNSUPPORTED_VERSION = 3
    DUPLICATE_KEY = 4


class PathStatus(_OpenEnum):
    """Whether a path carries this end's datagrams, and if not, why."""

    ACTIVE = 0
    LINK_DOWN = 1
    NO_ROUTE = 2
    JOINING = 3
    DISABLED = 4
    STANDBY = 5
    SUSPECT = 6
    FAILED = 7
    LOSSY = 8
    SLOW = 9
    SOCKET_ERROR = 10


class AccessState(_OpenEnum):
    """The state of an operator daemon's lease or observation of a robot."""

    NONE = 0
    PENDING = 1
    ACTIVE = 2


class DropReason(_OpenEnum):
    """Why a received packet, or the datagram in it, was discarded."""

    MALFORMED = 0
    UNKNOWN_CONNECTION = 1
    UNAUTHENTICATED = 2
    REPLAYED = 3
    SEQUENCE_INVALID = 4
    UNAUTHORIZED_KEY = 5
    UNSUPPORTED_VERSION = 6
    STALE_EPOCH = 7
    GATEWAY_FULL = 8
    RATE_LIMITED = 9
    EXPIRED = 10
    AFTER_GAP = 11
    BUFFER_FULL = 12
