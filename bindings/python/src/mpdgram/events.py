"""Notifications about a connection."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

from ._library import NANOSECONDS_PER_SECOND, decode_text
from ._structs import NO_SEQUENCE, mpdgram_event
from .enums import AccessState, Outcome, PathStatus, RefusalReason, RejectionReason, ResetReason


@dataclass(slots=True)
class Event:
    """A notification about the connection with `epoch` to `peer`."""

    peer: int
    epoch: int


@dataclass(slots=True)
class Connected(Event):
    """A connection is established, and sending is possible."""


@dataclass(slots=True)
class Reset(Event):
    """The last event of a connection. Every datagram sent on it has had its OutcomeReport."""

    reason: ResetReason
    is_planned_move: bool = False
    """The robot had already moved to another gateway, so its traffic was not interrupted."""


@dataclass(slots=True)
class Rejected(Event):
    """A gateway rejected the handshake. The robot tries the other gateways, and retries later."""

    reason: RejectionReason


@dataclass(slots=True)
class Reachability(Event):
    """The peer became silent on every path, or was heard again. The connection still exists."""

    is_reachable: bool


@dataclass(slots=True)
class Gap(Event):
    """The `count` datagrams from `first_sequence` were lost or late."""

    first_sequence: int
    count: int


@dataclass(slots=True)
class OutcomeReport(Event):
    """The one outcome of each of the `count` accepted datagrams from `first_send_id`.

    Refused datagrams have a `refusal_reason`, and the others have a `first_sequence`, except
    those that were outstanding when a client lost its daemon.
    Their tokens are consecutive from `first_token`, which is 0 if they were sent without one.
    With `is_forwarded`, the outcome is UNKNOWN because a daemon has sent the datagrams in time to
    a plain UDP socket, which cannot confirm that they were read.
    """

    first_send_id: int
    count: int
    outcome: Outcome
    first_sequence: int | None
    refusal_reason: RefusalReason | None
    first_token: int = 0
    is_forwarded: bool = False


@dataclass(slots=True)
class Writable(Event):
    """There is capacity again after a WouldBlockError."""


class Subflow(NamedTuple):
    subflow_id: int
    address_id: int
    priority: int


@dataclass(slots=True)
class PathTable(Event):
    """The path state that both ends agree on. `gateway_addresses` is keyed by Address ID."""

    subflows: list[Subflow]
    gateway_addresses: dict[int, str]


@dataclass(slots=True)
class LeaseChange(Event):
    """For a Client: who holds a robot's lease now. `operator_name` is empty if nobody does."""

    operator_name: str


@dataclass(slots=True)
class LossHint(Event):
    """The `count` datagrams from `first_send_id` were probably lost or late.

    A hint is not an outcome: it can be wrong, and each datagram still has its OutcomeReport.
    """

    first_send_id: int
    count: int
    first_sequence: int
    first_token: int = 0


@dataclass(slots=True)
class ReadChannels(Event):
    """For a robot: the channels that an application of the gateway or of the operator reads.

    Until a connection's first such event, any channel may have a reader.
    `new_channels` may have a reader that needs a keyframe and cannot request it.
    """

    channels: frozenset[int]
    new_channels: frozenset[int] = frozenset()


@dataclass(slots=True)
class AccessChange(Event):
    """For a Client of an operator daemon: its lease or observation of the robot has changed.

    `error` says why one of the two has ended or cannot start, unless the change was requested.
    """

    lease: AccessState
    observation: AccessState
    error: str = ""


class PathQuality(NamedTuple):
    name: str
    status: PathStatus
    rtt: float
    loss_ratio: float


@dataclass(slots=True)
class LinkQuality(Event):
    """For a Client of an operator daemon, twice a second: the robot's paths and send rate.

    `robot_rtt` and `operator_rtt` are the round trips of the two legs, in seconds.
    """

    paths: list[PathQuality]
    bits_per_second: int
    robot_rtt: float
    operator_rtt: float


def _decode_access_change(event: mpdgram_event) -> tuple[object, ...]:
    return (AccessState(event.lease), AccessState(event.observation), decode_text(event.error))


def _decode_link_quality(event: mpdgram_event) -> tuple[object, ...]:
    quality = event.link_quality.contents
    paths = [pointer.contents for pointer in quality.paths[: quality.path_count]]
    return (
        [
            PathQuality(
                decode_text(path.name),
                PathStatus(path.status),
                path.rtt_ns / NANOSECONDS_PER_SECOND,
                path.loss_ratio,
            )
            for path in paths
        ],
        quality.bits_per_second,
        quality.robot_rtt_ns / NANOSECONDS_PER_SECOND,
        quality.operator_rtt_ns / NANOSECONDS_PER_SECOND,
    )


def _decode_outcome_report(event: mpdgram_event) -> tuple[object, ...]:
    is_refused = event.outcome == Outcome.REFUSED
    return (
        event.first_send_id,
        event.count,
        Outcome(event.outcome),
        None if is_refused or event.first_sequence == NO_SEQUENCE else event.first_sequence,
        RefusalReason(event.refusal_reason) if is_refused else None,
        event.first_token,
        event.is_forwarded,
    )


def _decode_loss_hint(event: mpdgram_event) -> tuple[object, ...]:
    return (event.first_send_id, event.count, event.first_sequence, event.first_token)


def _decode_path_table(event: mpdgram_event) -> tuple[object, ...]:
    table = event.path_table.contents
    subflows = table.subflows[: table.subflow_count]
    addresses = table.gateway_addresses[: table.gateway_address_count]
    return (
        [Subflow(entry.subflow_id, entry.address_id, entry.priority) for entry in subflows],
        {entry.address_id: decode_text(entry.address) for entry in addresses},
    )


# Indexed by mpdgram_event_type: the class, and a function that returns its own fields.
_EVENT_DECODERS: list[tuple[Callable[..., Event], Callable[[mpdgram_event], tuple[Any, ...]]]] = [
    (Connected, lambda event: ()),
    (Reset, lambda event: (ResetReason(event.reset_reason), event.is_planned_move)),
    (Rejected, lambda event: (RejectionReason(event.rejection_reason),)),
    (Reachability, lambda event: (event.is_reachable,)),
    (Gap, lambda event: (event.first_sequence, event.count)),
    (OutcomeReport, _decode_outcome_report),
    (Writable, lambda event: ()),
    (PathTable, _decode_path_table),
    (LeaseChange, lambda event: (decode_text(event.operator_name),)),
    (LossHint, _decode_loss_hint),
    (ReadChannels, lambda event: (frozenset(event.channels[: event.count]),
                                  frozenset(event.new_channels[: event.new_channel_count]))),
    (AccessChange, _decode_access_change),
    (LinkQuality, _decode_link_quality),
]


def decode_event(event: mpdgram_event) -> Event:
    """Convert `event`. A type that only a newer library has becomes a plain Event."""
    if event.type >= len(_EVENT_DECODERS):
        return Event(event.peer, event.epoch)
    event_class, decode_fields = _EVENT_DECODERS[int(event.type)]
    return event_class(event.peer, event.epoch, *decode_fields(event))
