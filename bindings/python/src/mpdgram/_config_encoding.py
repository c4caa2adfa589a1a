"""Converts settings to C structures, which keep the memory that they point to alive."""

from collections.abc import Iterable, Sequence
from ctypes import c_char_p, pointer, sizeof
from typing import Any

from . import _structs as structs
from ._library import NANOSECONDS_PER_SECOND, check_uint32, encode_duration, encode_text, make_array
from .config import (
    EndpointConfig,
    GatewayAddress,
    GatewayConfig,
    PathConfig,
    RobotConfig,
    TransportPolicy,
)
from .keys import Peer, PrivateKey, PublicKey


def _encode_public_key(key: PublicKey) -> structs.mpdgram_public_key:
    if not isinstance(key, PublicKey):
        raise TypeError(f"expected a PublicKey, got {type(key).__name__}")
    return structs.mpdgram_public_key.from_buffer_copy(key.data)


def _encode_private_keys(keys: Sequence[PrivateKey]) -> Any:
    for key in keys:
        if not isinstance(key, PrivateKey):
            raise TypeError(f"expected a PrivateKey, got {type(key).__name__}")
    key_type = structs.mpdgram_private_key
    return make_array(key_type, (key_type.from_buffer_copy(key.data) for key in keys))


def encode_strings(strings: Sequence[str], name: str) -> Any:
    if isinstance(strings, str):
        raise TypeError(f"{name} must be a sequence of strings, not one string")
    return make_array(c_char_p, map(encode_text, strings))


def _encode_policy(policy: TransportPolicy) -> structs.mpdgram_policy:
    return structs.mpdgram_policy(
        struct_size=sizeof(structs.mpdgram_policy),
        profile=check_uint32(policy.profile, "profile"),
        weight=check_uint32(policy.weight, "weight"),
        scheduler=check_uint32(policy.scheduler, "scheduler"),
        congestion=check_uint32(policy.congestion, "congestion"),
        reorder=check_uint32(policy.reorder, "reorder"),
        stated_clock_error_ns=encode_duration(
            policy.stated_clock_error, NANOSECONDS_PER_SECOND, "stated_clock_error"
        ),
        dscp=check_uint32(policy.dscp, "dscp"),
    )


def _encode_path(path: PathConfig) -> structs.mpdgram_path_config:
    return structs.mpdgram_path_config(
        struct_size=sizeof(structs.mpdgram_path_config),
        name=encode_text(path.name),
        device=encode_text(path.device),
        bind=encode_text(path.bind),
        priority=check_uint32(path.priority, "priority"),
        is_metered=path.is_metered,
        reads_socket_queue=path.reads_socket_queue,
        via=encode_strings(path.via, "via"),
        via_count=len(path.via),
    )


def _encode_common_members(config: EndpointConfig) -> dict[str, object]:
    return {
        "private_key": _encode_private_keys([config.private_key]),
        "state_directory": encode_text(config.state_directory),
        "policy": pointer(_encode_policy(config.policy)),
        "capture_file": encode_text(config.capture_file or ""),
        "log_retention_s": encode_duration(config.log_retention, 1, "log_retention"),
        "authorities": make_array(
            structs.mpdgram_public_key, map(_encode_public_key, config.authorities)
        ),
        "authority_count": len(config.authorities),
        "fleet_name": encode_text(config.fleet_name),
    }


def encode_robots(robots: Iterable[Peer]) -> Any:
    members = ((encode_text(robot.name), _encode_public_key(robot.public_key)) for robot in robots)
    return make_array(structs.mpdgram_peer, (structs.mpdgram_peer(*pair) for pair in members))


def _encode_gateways(gateways: Iterable[GatewayAddress]) -> Any:
    members = (
        (_encode_public_key(gateway.public_key), encode_text(gateway.address))
        for gateway in gateways
    )
    return make_array(structs.mpdgram_gateway_address, members)


def encode_robot_config(config: RobotConfig) -> structs.mpdgram_robot_config:
    gateways = _encode_gateways(config.gateways)
    return structs.mpdgram_robot_config(
        struct_size=sizeof(structs.mpdgram_robot_config),
        gateways=gateways,
        gateway_count=len(gateways),
        gateway_size=sizeof(structs.mpdgram_gateway_address),
        paths=make_array(structs.mpdgram_path_config, map(_encode_path, config.paths)),
        path_count=len(config.paths),
        **_encode_common_members(config),
    )


def encode_gateway_config(config: GatewayConfig) -> structs.mpdgram_gateway_config:
    return structs.mpdgram_gateway_config(
        struct_size=sizeof(structs.mpdgram_gateway_config),
        previous_private_keys=_encode_private_keys(config.previous_private_keys),
        previous_private_key_count=len(config.previous_private_keys),
        listen=encode_text(config.listen),
        advertised_addresses=encode_strings(config.advertised_addresses, "advertised_addresses"),
        advertised_address_count=len(config.advertised_addresses),
        robots=encode_robots(config.robots),
        robot_count=len(config.robots),
        max_connections=check_uint32(config.max_connections, "max_connections"),
        **_encode_common_members(config),
    )
