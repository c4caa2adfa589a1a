"""Snapshots of an endpoint's state, as in mpdgram/statistics.h. Durations are in seconds."""

from collections.abc import Callable
from dataclasses import dataclass, fields
from typing import Any, NamedTuple, TypeVar

from ._library import NANOSECONDS_PER_SECOND, decode_text
from .enums import DropReason, PathStatus, Profile, RefusalReason, ResetReason

_Record = TypeVar("_Record")
_Reason = TypeVar("_Reason")


class SendRate(NamedTuple):
    """The payload rate that an encoder should not exceed, over all channels of a connection.

    If `is_application_limited`, the paths were not filled, and their capacity may be higher.
    """

    bits_per_second: int
    is_application_limited: bool


@dataclass(frozen=True)
class DatagramCounters:
    sent: int
    acknowledged: int
    unknown: int
    delivered: int
    missed: int
    refused: dict[RefusalReason, int]
    dropped: dict[DropReason, int]
    forwarded: int


@dataclass(frozen=True)
class PathStatistics:
    name: str
    subflow_id: int
    remote_address: str
    status: PathStatus
    priority: int
    smoothed_rtt: float
    min_rtt: float
    queue_delay: float
    loss_ratio: float
    congestion_window_bytes: int  # The rate limit, or else the capacity, times the RTT.
    bytes_in_flight: int
    max_payload_size: int
    has_shared_bottleneck: bool
    datagrams_sent: int
    packets_sent: int
    packets_received: int
    packets_lost: int
    bytes_sent: int
    bytes_received: int
    receive_silence: float
    socket_error: str


@dataclass(frozen=True)
class ConnectionStatistics:
    peer: int
    epoch: int
    profile: Profile
    weight: int
    is_reachable: bool
    max_payload_size: int
    send_rate: SendRate
    datagrams: DatagramCounters
    paths: list[PathStatistics]
    gateway_list_version: int
    uses_previous_key: bool
    peer_version: str
    has_conflicting_gateway_list: bool
    has_duplicate_peer: bool


@dataclass(frozen=True)
class Statistics:
    datagrams: DatagramCounters
    connections_established: int
    resets: dict[ResetReason, int]
    socket_receive_drops: int
    socket_send_errors: int
    throttled_connections: int
    log_delay: float
    log_failed_commits: int
    log_error: str
    connections: list[ConnectionStatistics]
    unconnected_paths: list[PathStatistics]
    gateway_list_version: int
    clock_steps: int
    state_error: str


def _decode_member(source: Any, name: str, field_type: Any) -> object:
    """Return the member `name` of a C struct. That of a duration has the suffix `_ns`."""
    if not hasattr(source, name):
        return getattr(source, f"{name}_ns") / NANOSECONDS_PER_SECOND
    value = getattr(source, name)
    return decode_text(value) if field_type is str else field_type(value)


def _make_record(record_class: type[_Record], source: Any, **values: object) -> _Record:
    """Return a dataclass with `values`, and with its other fields converted from `source`."""
    for field in fields(record_class):
        if field.name not in values:
            values[field.name] = _decode_member(source, field.name, field.type)
    return record_class(**values)


def _decode_counts(make_reason: Callable[[int], _Reason], counts: list[int]) -> dict[_Reason, int]:
    return {make_reason(index): count for index, count in enumerate(counts)}


def _decode_counters(counters: Any) -> DatagramCounters:
    return _make_record(
        DatagramCounters,
        counters,
        refused=_decode_counts(RefusalReason, counters.refused[: counters.refusal_reason_count]),
        dropped=_decode_counts(DropReason, counters.dropped[: counters.drop_reason_count]),
    )


def _decode_path(path: Any) -> PathStatistics:
    return _make_record(PathStatistics, path)


def _decode_records(decode: Callable[[Any], _Record], pointers: Any, count: int) -> list[_Record]:
    return [decode(pointer.contents) for pointer in pointers[:count]]


def _decode_connection(connection: Any) -> ConnectionStatistics:
    return _make_record(
        ConnectionStatistics,
        connection,
        send_rate=decode_send_rate(connection.send_rate),
        datagrams=_decode_counters(connection.datagrams.contents),
        paths=_decode_records(_decode_path, connection.paths, connection.path_count),
    )


def decode_send_rate(rate: Any) -> SendRate:
    return SendRate(rate.bits_per_second, rate.is_application_limited)


def decode_statistics(statistics: Any) -> Statistics:
    return _make_record(
        Statistics,
        statistics,
        datagrams=_decode_counters(statistics.datagrams.contents),
        resets=_decode_counts(ResetReason, statistics.resets[: statistics.reset_reason_count]),
        connections=_decode_records(
            _decode_connection, statistics.connections, statistics.connection_count
        ),
        unconnected_paths=_decode_records(
            _decode_path, statistics.unconnected_paths, statistics.unconnected_path_count
        ),
    )
